// "Any four keep serving": each pause in writes, set beside the faults that were being made.
//
// The documents promise no time for it, so the limit is generous, and lesser waits are listed for a person.

package main

import (
	"bufio"
	"cmp"
	"fmt"
	"os"
	"slices"
	"time"

	"witness/api"
)

const (
	servingLimit = 10 * time.Second
	// Clocks that are wrong by this much may put the time in doubt. The log's may be ahead by no more.
	doubt = 2 * time.Second
)

// A Change is one line of the faults' file. See README.md for its kinds.
type Change struct {
	at      int64
	kind    string
	replica int
	seconds int // by which the clock is wrong
}

// Faults are in the order of time.
type Faults []Change

func ReadFaults(path string) (Faults, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	faults, lines := Faults{}, bufio.NewScanner(file)
	for lines.Scan() {
		var c Change
		_, err := fmt.Sscan(lines.Text()+" 0", &c.at, &c.kind, &c.replica, &c.seconds)
		if err != nil || !slices.Contains([]string{"struck", "spared", "behind", "clock"}, c.kind) {
			return nil, fmt.Errorf("%s: %q is not like \"1700000000000000000 struck 3\"", path, lines.Text())
		}
		faults = append(faults, c)
	}
	return faults, lines.Err()
}

// withCatchingUp takes an old or empty disk for a fault, until its replica says that it serves.
func (f Faults) withCatchingUp(h *History) Faults {
	all := slices.Clone(f)
	for i, change := range f {
		if change.kind != "behind" {
			continue
		}
		all[i].kind = "struck"
		for _, call := range h.calls {
			if call.Method == GetStatus && call.Replica == change.replica && call.Sent > change.at && call.ok() &&
				serves(decode[api.GetStatusResponse](call.Reply)) {
				all = append(all, Change{at: call.Done, kind: "spared", replica: change.replica})
				break
			}
		}
	}
	slices.SortStableFunc(all, func(a, b Change) int { return cmp.Compare(a.at, b.at) })
	return all
}

// A Scene is how each replica stands at one moment.
type Scene []struct {
	faults     int
	clockError time.Duration
}

func (s Scene) apply(change Change) {
	switch replica := &s[change.replica]; change.kind {
	case "struck":
		replica.faults++
	case "spared":
		replica.faults--
	case "clock":
		replica.clockError = time.Duration(change.seconds) * time.Second
	}
}

// owes says whether writes must be served. Holds need not be by a bare four with two clocks wrong alike.
func (s Scene) owes(holds bool) bool {
	var free, fast, slow int
	for _, replica := range s {
		if replica.faults > 0 {
			continue
		}
		if free++; replica.clockError >= doubt {
			fast++
		} else if replica.clockError <= -doubt {
			slow++
		}
	}
	majority := len(s)/2 + 1
	return free > majority || free == majority && !(holds && max(fast, slow) >= 2)
}

// owed is the longest unbroken part of a pause in which writes should have been served.
func (f Faults) owed(replicas int, pause Pause, holds bool) time.Duration {
	scene, since, longest := make(Scene, replicas), pause.from, int64(0)
	for _, change := range f {
		if change.at >= pause.to {
			break
		}
		if scene.owes(holds) {
			longest = max(longest, change.at-since)
		} else {
			since = max(since, change.at)
		}
		scene.apply(change)
	}
	if scene.owes(holds) {
		longest = max(longest, pause.to-since)
	}
	return time.Duration(longest)
}

// A Pause is a time in which writes waited and none was answered.
type Pause struct{ from, to int64 }

func (p Pause) length() time.Duration { return time.Duration(p.to - p.from) }

func pauses(h *History, counts func(*Call) bool) []Pause {
	var found []Pause
	var nextAnswer, waitingSince int64
	for _, call := range slices.Backward(h.calls) {
		write := h.writes[call.Name]
		if write == nil || len(write.answers) == 0 || call != write.answers[0] || !counts(call) {
			continue
		}
		if nextAnswer == 0 {
			nextAnswer, waitingSince = call.Done, call.Done
		}
		if pause := (Pause{max(call.Done, waitingSince), nextAnswer}); pause.length() > 100*time.Millisecond {
			found = append(found, pause)
		}
		nextAnswer, waitingSince = call.Done, min(waitingSince, write.first.Sent)
	}
	return found
}

func placesHold(call *Call) bool {
	return call.Method != CreateAccounts && slices.ContainsFunc(decode[api.CreateTransfersRequest](call.Request).Transfers,
		func(t *api.Transfer) bool { return t.Kind == api.TransferKind_TRANSFER_KIND_HOLD })
}

// checkServing looks at all writes, and then at holds alone. If the faults are not known, it only lists.
func checkServing(h *History, given Given, v *Verdict) {
	faults := given.faults.withCatchingUp(h)
	for _, what := range []string{"write", "hold"} {
		holds := what == "hold"
		for _, pause := range pauses(h, func(call *Call) bool { return !holds || placesHold(call) }) {
			v.Peak("ms in the longest pause in "+what+"s", int(pause.length().Milliseconds()))
			note := fmt.Sprintf("%s no %s is answered for %.1f s", clock(pause.from), what, pause.length().Seconds())
			if given.faults != nil && !(holds && given.skewedClocks) {
				owed := faults.owed(h.replicas, pause, holds)
				note += fmt.Sprintf(", and no fault excuses %.1f s on end", owed.Seconds())
				if v.Peak("ms in the longest unexcused pause in "+what+"s", int(owed.Milliseconds())); owed > servingLimit {
					v.Break(Serving, "%s", note)
				}
			}
			if pause.length() > time.Second {
				v.notes = append(v.notes, note)
			}
		}
	}
	slices.Sort(v.notes)
}
