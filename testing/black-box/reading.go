// The checks that reads go on, of new and of old history, and that DATA_LOSS is never given while an intact copy is
// in reach. The clients that ask for old history, and those that abandon searches of it, are here too.

package main

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/protobuf/proto"

	"blackbox/api"
)

const (
	earlyRequests = 20
	oldReadGap    = 200 * time.Millisecond // between one replica's late retries, and between its reads of old entries
	abandonGap    = 500 * time.Millisecond // between one replica's abandoned searches
	abandonedIDs  = 250                    // just few enough to share a queue with small reads
)

// payEarly sends the requests that readOld retries, and returns those that were answered.
func (b *Writer) payEarly() (answered []*api.CreateTransfersRequest) {
	for range earlyRequests {
		if request := b.request(b.plainPayment()); b.send(request) != nil {
			answered = append(answered, request)
		}
	}
	return answered
}

// readOld keeps asking one replica for the oldest part of the record, by retries and by reading the log.
func (l *Load) readOld(replica int, early []*api.CreateTransfersRequest) {
	l.repeatedly(oldReadGap, func() {
		l.pending.Go(func() {
			request := &api.ReadLogRequest{AfterPosition: rand.Uint64N(uint64(l.Accounts)), Limit: 5}
			l.Excerpt(Call{Replica: replica, Old: true}, callLimit, request)
		})
		request := early[rand.IntN(len(early))]
		call := callOf(request)
		call.Replica, call.Old = replica, true
		l.Ask(call, callLimit, request, new(api.WriteResponse))
	})
}

// abandonSearches searches all of history for IDs that were never used, and hangs up within a second. If a replica goes
// on with such searches, they crowd out every other read of the archive.
func (l *Load) abandonSearches(replica int) {
	l.repeatedly(abandonGap, func() {
		request := &api.GetTransfersRequest{Since: proto.Uint64(1)}
		for range abandonedIDs {
			request.Ids = append(request.Ids, newID())
		}
		call := Call{Method: GetTransfers, Replica: replica}
		if oneIn(2) {
			call.Caller = rand.Uint32N(uint32(1 + len(l.members)))
		}
		l.Ask(call, rand.N(time.Second), request, new(api.GetTransfersResponse))
	})
}

// silences returns the intervals in which some kind of call was being made, and none was answered. The last may never
// have ended.
func silences(h *History, counts func(*Call) bool) (found []Pause) {
	var silence Pause
	for _, call := range h.calls {
		if call.Closing || !counts(call) {
			continue
		}
		if silence.from == 0 {
			silence.from = call.Sent
		}
		if silence.to = call.Done; call.ok() {
			found = append(found, silence)
			silence.from = call.Done
		}
	}
	return append(found, silence)
}

// mustRead reports whether some replica must answer reads. Full disks are no excuse.
func (s ClusterState) mustRead() bool {
	return s.hasMajority(func(r ReplicaState) bool { return r.faults == 0 })
}

// checkReadsServed applies the limit on pauses in writes to reads: in the cluster as a whole, at each replica that is
// free of faults, and there also to old history unless the archive is out of reach.
func checkReadsServed(h *History, given Given, v *Verdict) {
	if given.faults == nil {
		return
	}
	faults := given.faults.withCatchingUp(h)
	check := func(guarantee Guarantee, what, where string, counts func(*Call) bool, mustServe func(ClusterState) bool) {
		for _, pause := range silences(h, counts) {
			if pause.length() < time.Second {
				continue
			}
			unexcused := faults.longest(h.replicas, pause, mustServe)
			if v.Peak("ms in the longest unexcused pause in "+what, int(unexcused.Milliseconds())); unexcused > servingLimit {
				v.Break(guarantee, "%s %s stop%s for %.1f s, and no fault excuses %.1f s on end", clock(pause.from), what, where, pause.length().Seconds(), unexcused.Seconds())
			}
		}
	}
	check(Reading, "all reads", "", func(call *Call) bool { return call.Method == GetAccounts }, ClusterState.mustRead)
	refusals := map[string]int{} // those that nothing excuses, by the second
	for replica := range h.replicas {
		where := fmt.Sprintf(" at replica %d", replica)
		isServing := func(s ClusterState) bool { return s.mustWrite() && s[replica].isPrompt() }
		hasArchive := func(s ClusterState) bool { return isServing(s) && s[replica].offline == 0 }
		check(Reading, "reads", where, func(call *Call) bool { return call.Replica == replica && call.Method == GetAccounts }, isServing)
		for what, method := range map[string]Method{"late retries": CreateTransfers, "reads of old entries": ReadLog} {
			counts := func(call *Call) bool { return call.Replica == replica && call.Old && call.Method == method }
			check(OldReads, what, where, counts, hasArchive)
			for _, call := range faults.unexcused(h, counts, hasArchive) {
				if !call.ok() && faults.isSeveredFromPrimary(h, call) {
					v.Count(what+" refused by a replica that was cut off from the primary", 1)
				} else if v.Count(what+" that had to be answered", 1); !call.ok() {
					refusals[fmt.Sprintf("%.8s     replica %d refuses %s: %.80s", clock(call.Done), replica, what, call.Message)]++
					v.Break(OldReads, "%v, one of the %s, ended with %v, and no fault excuses it: %s", call, what, call.Code, call.Message)
				}
			}
		}
		isOtherRefusal := func(call *Call) bool { return call.Replica == replica && !call.Old && isTurnedAway(call) }
		for _, call := range faults.unexcused(h, isOtherRefusal, hasArchive) {
			v.Break(OldReads, "%v ended with %v, and no fault excuses it: %s", call, call.Code, call.Message)
		}
	}
	for _, refusal := range slices.Sorted(maps.Keys(refusals)) {
		v.notes = append(v.notes, fmt.Sprintf("%s (%d)", refusal, refusals[refusal]))
	}
}

// isTurnedAway reports whether a call got an UNAVAILABLE that blames the archive. It leaves out searches for transfers
// or for the end of a hold, which are documented to run out of time.
func isTurnedAway(call *Call) bool {
	isSearch := call.Method == GetTransfers || call.Method == GetHolds
	return call.Code == codes.Unavailable && !call.Closing && !isSearch && blamesArchive(call)
}

func blamesArchive(call *Call) bool {
	return strings.Contains(call.Message, "the answer is in the archive")
}

// isSeveredFromPrimary reports whether a call got UNAVAILABLE from a replica that the primary's packets did not reach.
// A cut in the link from a backup excuses nothing.
func (f Faults) isSeveredFromPrimary(h *History, call *Call) bool {
	if call.Code != codes.Unavailable || blamesArchive(call) {
		return false
	}
	from := call.Sent - int64(answerLimit)
	return slices.ContainsFunc(h.statuses, func(leader Status) bool {
		isCut := func(s ClusterState) bool { return s[call.Replica].severed > 0 && s[leader.Call.Replica].faults > 0 }
		return leader.Role == api.Role_ROLE_PRIMARY && from <= leader.Done && leader.Sent <= call.Done &&
			f.longest(h.replicas, Pause{leader.Sent, leader.Done}, isCut) > 0
	})
}

// unexcused returns the calls of one kind that had to be answered, since no fault excuses them.
func (f Faults) unexcused(h *History, counts func(*Call) bool, mustServe func(ClusterState) bool) (calls []*Call) {
	isExcused := func(s ClusterState) bool { return !mustServe(s) }
	for _, call := range h.calls {
		// A replica is given as long to recover from a fault as a call is given to be answered.
		if counts(call) && f.longest(h.replicas, Pause{call.Sent - int64(answerLimit), call.Done}, isExcused) == 0 {
			calls = append(calls, call)
		}
	}
	return calls
}

// checkLosses checks that each DATA_LOSS came while the faults say that some entry may have had no intact copy in reach.
func checkLosses(h *History, given Given, v *Verdict) {
	faults := given.faults.withCatchingUp(h)
	isLost := func(s ClusterState) bool {
		return s.lacksEntries() || s.count(func(r ReplicaState) bool { return r.lost > 0 }) > 0
	}
	for _, call := range h.calls {
		if call.Code == codes.DataLoss && faults.longest(h.replicas, Pause{call.Sent, call.Done}, isLost) == 0 {
			v.Break(NoFalseLoss, "%v ended with DATA_LOSS: %s", call, call.Message)
		}
	}
}
