// The check that any four healthy replicas keep serving. It compares each pause in writes with the faults that were
// in effect.
//
// The guarantees give no time limit for this, so the limit here is generous. Shorter pauses are listed for a person
// to read.

package main

import (
	"bufio"
	"cmp"
	"fmt"
	"os"
	"slices"
	"time"

	"blackbox/api"
)

const (
	servingLimit = 10 * time.Second
	// How long a new standby, or a replica with an old or empty disk, may take to serve while the others do.
	catchUpLimit = 30 * time.Second
	// Clocks that are wrong by this much may put the cluster's time in doubt. It is also the most that the log's time
	// may be ahead.
	doubt = 2 * time.Second
)

var changeKinds = []string{
	"struck", "spared", "behind", "clock", "full", "roomy", "offline", "online", "lost", "found", "severed", "joined",
	"emptied", "lacking", "previous", "current", "starting", "unanswered", "answered", "barred", "admitted", "unseated", "seated",
	"slowed", "eased",
}

// A Change is one line of the file given to --faults. README.md lists the kinds.
type Change struct {
	at      int64
	kind    string
	replica int
	seconds int // the clock's error, for a change of kind clock
}

// Faults is a list of changes, in order of time.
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
		if err != nil || !slices.Contains(changeKinds, c.kind) {
			return nil, fmt.Errorf("%s: %q is not like \"1700000000000000000 struck 3\"", path, lines.Text())
		}
		faults = append(faults, c)
	}
	return faults, lines.Err()
}

// The faults whose end only the replica's status can show, each with the change that ends it.
var catchUps = map[string]struct {
	end      string
	hasEnded func(*api.GetStatusResponse) bool
}{
	"behind":   {"level", serves},
	"starting": {"started", isPastStart},
	"emptied":  {"refilled", serves},
	"lacking":  {"whole", func(s *api.GetStatusResponse) bool { return serves(s) && s.DamagedBlocks == 0 && s.MissingBlocks == 0 }},
}

func isPastStart(s *api.GetStatusResponse) bool { return serves(s) && s.Wait == nil && s.Trouble == "" }

// withCatchingUp adds the end of each fault that lasts until its replica reports that it has caught up.
func (f Faults) withCatchingUp(h *History) Faults {
	all := slices.Clone(f)
	for _, change := range f {
		catchUp, isOne := catchUps[change.kind]
		if !isOne {
			continue
		}
		for _, call := range h.calls {
			if call.Method == GetStatus && call.Replica == change.replica && call.Sent > change.at && call.ok() &&
				catchUp.hasEnded(decode[api.GetStatusResponse](call.Reply)) {
				all = append(all, Change{at: call.Done, kind: catchUp.end, replica: change.replica})
				break
			}
		}
	}
	slices.SortStableFunc(all, func(a, b Change) int { return cmp.Compare(a.at, b.at) })
	return all
}

// A ReplicaState has the faults of one replica that are in effect at one moment.
type ReplicaState struct {
	faults     int
	behind     int  // those of its faults that last only until it has caught up
	full       int  // faults that fill its disk, which excuse writes and not reads
	offline    int  // faults that keep it from every sound store
	lost       int  // faults that may have left it no intact copy of some entry in reach
	severed    int  // cuts in its link from a replica that is struck, which excuse some single calls and no pause
	emptied    int  // it has lost its superblock, so it does not count among the four
	lacking    int  // it may lack acknowledged entries, so it counts only beside a replica that does not
	starting   int  // it has stopped, and has not served since
	unanswered int  // faults that keep some store from answering it
	slowed     int  // gray failures, which excuse what it tells its own callers, and no pause of the cluster
	isStandby  bool // it must answer like any other, but does not count among the four
	clockError time.Duration
}

func (r ReplicaState) hasSeat() bool { return !r.isStandby }

func (r ReplicaState) canVote() bool { return r.isFree() && r.hasSeat() }

func (r ReplicaState) isFree() bool { return r.faults == 0 && r.full == 0 }

func (r ReplicaState) isPrompt() bool { return r.isFree() && r.slowed == 0 }

// A ClusterState has the state of each replica.
type ClusterState []ReplicaState

func (s ClusterState) apply(change Change) {
	switch replica := &s[change.replica]; change.kind {
	case "behind":
		replica.faults++
		replica.behind++
	case "level":
		replica.faults--
		replica.behind--
	case "struck":
		replica.faults++
	case "spared":
		replica.faults--
	case "full":
		replica.full++
	case "roomy":
		replica.full--
	case "offline":
		replica.offline++
	case "online":
		replica.offline--
	case "lost":
		replica.lost++
	case "found":
		replica.lost--
	case "severed":
		replica.severed++
	case "joined":
		replica.severed--
	case "emptied":
		replica.emptied++
	case "refilled":
		replica.emptied--
	case "lacking":
		replica.lacking++
	case "whole":
		replica.lacking--
	case "starting":
		replica.starting++
	case "started":
		replica.starting--
	case "unanswered":
		replica.unanswered++
	case "answered":
		replica.unanswered--
	case "slowed":
		replica.slowed++
	case "eased":
		replica.slowed--
	case "unseated", "seated":
		replica.isStandby = change.kind == "unseated"
	case "clock":
		replica.clockError = time.Duration(change.seconds) * time.Second
	}
}

func (s ClusterState) count(fits func(ReplicaState) bool) (count int) {
	for _, replica := range s {
		if fits(replica) {
			count++
		}
	}
	return count
}

func (s ClusterState) majority() int { return s.count(ReplicaState.hasSeat)/2 + 1 }

// lacksEntries reports whether some acknowledged entries may be only on replicas that are struck.
func (s ClusterState) lacksEntries() bool {
	return s.count(func(r ReplicaState) bool { return r.lacking > 0 }) > 0 &&
		s.count(func(r ReplicaState) bool { return r.lacking == 0 && r.faults == 0 }) == 0
}

// hasMajority reports whether four fit replicas are not empty, and can reach every acknowledged entry.
func (s ClusterState) hasMajority(isFit func(ReplicaState) bool) bool {
	return s.count(func(r ReplicaState) bool { return isFit(r) && r.hasSeat() && r.emptied == 0 }) >= s.majority() && !s.lacksEntries() && !s.awaitsStore()
}

// mustWrite reports whether the guarantees require writes to be served.
func (s ClusterState) mustWrite() bool { return s.hasMajority(ReplicaState.isFree) }

// mustHold is like mustWrite, for holds. They are exempt if only four replicas are healthy and two of their clocks are
// wrong in the same direction.
func (s ClusterState) mustHold() bool {
	fast := s.count(func(r ReplicaState) bool { return r.canVote() && r.clockError >= doubt })
	slow := s.count(func(r ReplicaState) bool { return r.canVote() && r.clockError <= -doubt })
	return s.mustWrite() && (s.count(ReplicaState.canVote) > s.majority() || max(fast, slow) < 2)
}

// longest returns the longest unbroken part of a pause in which the faults met a condition.
func (f Faults) longest(replicas int, pause Pause, condition func(ClusterState) bool) time.Duration {
	state, since, longest := make(ClusterState, replicas), pause.from, int64(0)
	for _, change := range f {
		if change.at >= pause.to {
			break
		}
		if condition(state) {
			longest = max(longest, change.at-since)
		} else {
			since = max(since, change.at)
		}
		state.apply(change)
	}
	if condition(state) {
		longest = max(longest, pause.to-since)
	}
	return time.Duration(longest)
}

// A Pause is an interval in which writes were waiting and none was answered.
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
	return call.Method != CreateAccounts && call.Method != ApplyControls && slices.ContainsFunc(decode[api.CreateTransfersRequest](call.Request).Transfers,
		func(t *api.Transfer) bool { return t.Kind == api.TransferKind_TRANSFER_KIND_HOLD })
}

// checkServing checks the pauses in all writes, and then in holds alone. If the faults are not known, it only lists
// the pauses.
func checkServing(h *History, given Given, v *Verdict) {
	faults := given.faults.withCatchingUp(h)
	for what, mustServe := range map[string]func(ClusterState) bool{"write": ClusterState.mustWrite, "hold": ClusterState.mustHold} {
		holds := what == "hold"
		for _, pause := range pauses(h, func(call *Call) bool { return !holds || placesHold(call) }) {
			v.Peak("ms in the longest pause in "+what+"s", int(pause.length().Milliseconds()))
			note := fmt.Sprintf("%s no %s is answered for %.1f s", clock(pause.from), what, pause.length().Seconds())
			if given.faults != nil && !(holds && given.skewedClocks) {
				unexcused := faults.longest(h.replicas, pause, mustServe)
				note += fmt.Sprintf(", and no fault excuses %.1f s on end", unexcused.Seconds())
				if v.Peak("ms in the longest unexcused pause in "+what+"s", int(unexcused.Milliseconds())); unexcused > servingLimit {
					v.Break(Serving, "%s", note)
				}
			}
			if pause.length() > time.Second {
				v.notes = append(v.notes, note)
			}
		}
	}
	checkCatchingUp(h, faults, v)
	slices.Sort(v.notes)
}

// checkCatchingUp checks that being behind, which excuses a replica until it serves, comes to an end.
func checkCatchingUp(h *History, faults Faults, v *Verdict) {
	for replica := range h.replicas {
		mustCatchUp := func(s ClusterState) bool {
			own := s[replica]
			return own.behind > 0 && own.faults == own.behind && own.full+own.slowed+own.severed == 0 && s.mustWrite()
		}
		took := faults.longest(h.replicas, Pause{h.calls[0].Sent, h.calls[len(h.calls)-1].Done}, mustCatchUp)
		if v.Peak("ms that a replica took to catch up, at most", int(took.Milliseconds())); took > catchUpLimit {
			v.Break(Serving, "replica %d is behind for %.1f s on end, with no other fault", replica, took.Seconds())
		}
	}
}
