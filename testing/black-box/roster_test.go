package main

import (
	"testing"

	"blackbox/api"
)

func TestOnlyRostersThatKeepTheRulesPass(t *testing.T) {
	// The cluster has one seat, which member 0 has at first.
	type roster = []*api.Place
	founder, standby := &api.Place{}, &api.Place{Member: 1, Replica: 1}
	retired, successor := &api.Place{Replica: 2, Retired: true}, &api.Place{Member: 1}
	for name, rosters := range map[string][]roster{
		"":                            {{founder, standby}, {retired, standby}, {retired, successor}, {successor}},
		"a seat is never vacant":      {{founder, standby}, {retired, successor}},
		"a retired member is seated":  {{founder, standby}, {retired, standby}, {founder, standby}},
		"a number is used again":      {{founder, standby}, {founder}, {founder, standby}},
		"two members are in one seat": {{founder, successor}},
	} {
		r := &Replay{
			History: &History{replicas: 1}, Verdict: NewVerdict(), model: NewModel(0, finalityLevel),
			rosters: NewRosters(),
		}
		for i, places := range rosters {
			control := &api.Control{Kind: &api.Control_Members{Members: &api.Members{Serial: uint32(i + 1), Places: places}}}
			r.checkRoster(&api.Entry{Position: uint64(i + 1), Outcome: accepted, Operation: &api.Entry_Control{Control: control}})
		}
		if isBroken := r.broken[Members] > 0; isBroken != (name != "") {
			t.Errorf("%q: %v", name, r.examples[Members])
		}
	}
}
