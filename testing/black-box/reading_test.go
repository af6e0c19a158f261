package main

import (
	"testing"
	"time"

	"google.golang.org/grpc/codes"

	"blackbox/api"
)

func TestOneRefusalOfOldHistoryNeedsAnExcuse(t *testing.T) {
	at := int64(time.Minute)
	offline := Faults{{at: at - 1, kind: "offline", replica: 5}, {at: at, kind: "online", replica: 5}}
	for _, refused := range []Call{
		{Method: ReadLog, Old: true},
		{Method: GetStatement, Message: "no answer could be had, as the answer is in the archive"},
	} {
		refused.Replica, refused.Sent, refused.Done, refused.Code = 5, at, at+1, codes.Unavailable
		broken := func(faults Faults) int {
			verdict := NewVerdict()
			checkReadsServed(NewHistory([]*Call{&refused}), Given{faults: faults}, verdict)
			return verdict.broken[OldReads]
		}
		if broken(Faults{}) != 1 || broken(offline) != 0 {
			t.Errorf("%v breaks history %d times with no fault, and %d with no store", &refused, broken(Faults{}), broken(offline))
		}
	}
}

func statusOf(replica int, at int64, role api.Role) *Call {
	return &Call{Method: GetStatus, Replica: replica, Sent: at, Done: at + 1, Reply: encode(&api.GetStatusResponse{Role: role})}
}

func TestACutLinkExcusesOnlyALackOfThePrimary(t *testing.T) {
	at := int64(time.Minute)
	cut := Faults{{kind: "struck", replica: 5}, {kind: "severed", replica: 0}}
	for _, it := range []struct {
		farEnd  api.Role
		code    codes.Code
		message string
		broken  int
	}{
		{api.Role_ROLE_PRIMARY, codes.Unavailable, "this replica has no primary", 0},
		{api.Role_ROLE_BACKUP, codes.Unavailable, "this replica has no primary", 1},
		{api.Role_ROLE_PRIMARY, codes.Unavailable, "the answer is in the archive", 1},
		{api.Role_ROLE_PRIMARY, codes.ResourceExhausted, "", 1},
	} {
		refused := &Call{Method: ReadLog, Old: true, Sent: at, Done: at + 1, Code: it.code, Message: it.message}
		verdict := NewVerdict()
		checkReadsServed(NewHistory([]*Call{refused, statusOf(5, at, it.farEnd)}), Given{faults: cut}, verdict)
		if verdict.broken[OldReads] != it.broken {
			t.Errorf("%+v breaks history %d times", it, verdict.broken[OldReads])
		}
	}
}

// Replicas 0 and 1 missed some payments, and the disks of 2 and 3 are damaged.
func TestADamagedDiskExcusesAPauseOnlyUntilItHasCaughtUp(t *testing.T) {
	at := int64(time.Minute)
	for _, it := range []struct {
		emptied, cutOff, caughtUp []int
		mustWrite                 bool
	}{
		{emptied: []int{2, 3}, mustWrite: true},
		{emptied: []int{2, 3}, cutOff: []int{0}},
		{emptied: []int{2, 3}, cutOff: []int{2, 3}, mustWrite: true},
		{emptied: []int{2, 3}, cutOff: []int{0}, caughtUp: []int{2}, mustWrite: true},
		{cutOff: []int{0, 4}, mustWrite: true},
		{cutOff: []int{4, 5}},
		{cutOff: []int{4, 5}, caughtUp: []int{0}, mustWrite: true},
	} {
		var faults Faults
		for kind, replicas := range map[string][]int{"lacking": {0, 1, 2, 3}, "emptied": it.emptied, "struck": it.cutOff} {
			for _, replica := range replicas {
				faults = append(faults, Change{kind: kind, replica: replica})
			}
		}
		calls := []*Call{statusOf(3, 1, api.Role_ROLE_RECOVERING)}
		for _, replica := range it.caughtUp {
			calls = append(calls, statusOf(replica, 1, api.Role_ROLE_BACKUP))
		}
		if unexcused := faults.withCatchingUp(NewHistory(calls)).longest(6, Pause{at, 2 * at}, ClusterState.mustWrite); unexcused > 0 != it.mustWrite {
			t.Errorf("%+v leaves %v unexcused", it, unexcused)
		}
	}
}

func TestAGrayFailureExcusesNoPauseOfTheCluster(t *testing.T) {
	state := make(ClusterState, 6)
	for replica := range state {
		state.apply(Change{kind: "slowed", replica: replica})
	}
	if !state.mustWrite() || !state.mustHold() || !state.mustRead() {
		t.Error("six slow replicas need not serve")
	}
}

func TestSlowPeersExcuseNoRefusal(t *testing.T) {
	at := int64(time.Minute)
	slowed := Faults{{kind: "slowed", replica: 0}, {kind: "slowed", replica: 1}, {kind: "slowed", replica: 2}}
	refused := &Call{Method: ReadLog, Old: true, Replica: 5, Sent: at, Done: at + 1, Code: codes.Unavailable}
	verdict := NewVerdict()
	if checkReadsServed(NewHistory([]*Call{refused}), Given{faults: slowed}, verdict); verdict.broken[OldReads] != 1 {
		t.Error("a replica may refuse calls because three others are slow")
	}
}

func TestAReplicaThatIsBehindMustComeToServe(t *testing.T) {
	for servesAt, broken := range map[time.Duration]int{catchUpLimit / 2: 0, catchUpLimit * 2: 1} {
		calls := []*Call{statusOf(5, 1, api.Role_ROLE_RECOVERING), statusOf(5, int64(servesAt), api.Role_ROLE_BACKUP)}
		verdict := NewVerdict()
		checkServing(NewHistory(calls), Given{faults: Faults{{kind: "behind", replica: 5}}}, verdict)
		if verdict.broken[Serving] != broken {
			t.Errorf("catching up for %v breaks serving %d times", servesAt, verdict.broken[Serving])
		}
	}
}
