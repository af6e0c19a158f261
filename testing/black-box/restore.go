// The restored command, which checks a restored ledger against a record that ends in the outage.

package main

import (
	"context"
	"errors"
	"flag"
	"io"
	"maps"
	"math"
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"blackbox/api"
)

// A Restore is the state of the check of one restored ledger.
type Restore struct {
	*Cluster
	*History
	*Verdict
	before, after *api.GetStatusResponse // a status of the old ledger, and one of the restored ledger
	kept          uint64                 // the last position that the restore kept
}

func restoredCommand(flags *flag.FlagSet) func() error {
	path, dial := commonFlags(flags)
	mayLose := flags.Duration("may-lose", 0, "what was first shown this soon before the outage may be missing; 2s for a restore from the archive alone")
	wait := flags.Duration("wait", 2*time.Minute, "how long the restored cluster may take to answer")
	return func() error {
		cluster, err := dial()
		if err != nil {
			return err
		}
		calls, err := ReadRecord(*path)
		if err != nil {
			return err
		}
		cluster.recorder = recorderTo(io.Discard)
		r := &Restore{Cluster: cluster, History: NewHistory(calls), Verdict: NewVerdict()}
		if err := r.awaitRestore(*wait); err != nil {
			return err
		}
		r.checkLoss(*mayLose)
		r.checkCursors()
		r.checkKept()
		r.checkClosedUntilOpened()
		r.checkTrees()
		return r.Report(Restored, Receipts)
	}
}

func (r *Restore) status(replica int) *api.GetStatusResponse {
	reply := new(api.GetStatusResponse)
	r.Ask(Call{Method: GetStatus, Replica: replica}, callLimit, &api.GetStatusRequest{}, reply)
	return reply
}

// awaitRestore waits until every replica serves a later incarnation than the recorded one.
func (r *Restore) awaitRestore(limit time.Duration) error {
	serving := slices.IndexFunc(r.statuses, func(s Status) bool { return s.Role == api.Role_ROLE_PRIMARY })
	if serving < 0 || r.End() == 0 {
		return errors.New("the record shows no cluster that was serving")
	}
	if r.calls[len(r.calls)-1].ok() {
		return errors.New("the record does not end in an outage")
	}
	r.before = r.statuses[serving].GetStatusResponse
	deadline := time.Now().Add(limit)
	for replica := 0; replica < len(r.Cluster.replicas); time.Sleep(probeGap) {
		if r.after = r.status(replica); serves(r.after) && r.after.RestoredPosition != 0 && r.after.Incarnation != r.before.Incarnation {
			replica++
		} else if time.Now().After(deadline) {
			return errors.New("some replica does not serve a restored ledger")
		}
	}
	r.kept = r.after.RestoredPosition - 1
	return nil
}

// checkLoss checks the age of the oldest lost entry, at the last moment at which the old cluster showed a new position.
func (r *Restore) checkLoss(mayLose time.Duration) {
	lost := r.End() - min(r.kept, r.End())
	if r.Count("positions that were shown, and lost", int(lost)); lost == 0 {
		return
	}
	age := time.Duration(r.FirstShown(r.End()) - r.FirstShown(r.kept+1))
	if r.Count("ms of answers that were lost", int(age.Milliseconds())); age >= mayLose {
		r.Break(Restored, "position %d is lost, and had been shown %v before the outage", r.kept+1, age)
	}
}

// checkCursors checks that a feed of the old ledger can resume from the last kept position, and from no later one.
func (r *Restore) checkCursors() {
	for after, want := range map[uint64]codes.Code{r.kept: codes.OK, r.kept + 1: codes.FailedPrecondition} {
		ctx, cancel := context.WithTimeout(context.Background(), callLimit)
		r.incarnation.Store(r.before.Incarnation)
		err := r.readLog(ctx, Call{}, &api.ReadLogRequest{AfterPosition: after, Limit: 1}, func([]*api.Entry) {})
		if cancel(); status.Code(err) != want {
			r.Break(Restored, "a feed that resumes after %d, when %d were kept, ends with %v", after, r.kept, err)
		}
	}
}

// checkKept compares the kept part of the log with the recorded answers to writes, the streams and the receipts.
func (r *Restore) checkKept() {
	start, sums := r.observations[0].position, []uint64{0}
	if r.kept <= start {
		r.Break(Restored, "the restore kept nothing of the record, which begins at %d", start)
		return
	}
	var log []*api.Entry
	for entries, err := range r.Log(start, r.kept) {
		if err != nil {
			r.Break(Restored, "no replica serves the kept log: %v", err)
			return
		}
		for _, entry := range entries {
			log, sums = append(log, entry), append(sums, sums[len(log)]+digest(entry)*(start+uint64(len(log))+1))
		}
	}
	if uint64(len(log)) != r.kept-start {
		r.Break(Restored, "the log has %d entries after %d, and %d were kept", len(log), start, r.kept)
		return
	}
	for _, write := range r.writes {
		for _, call := range write.answers {
			first, last := decode[api.WriteResponse](call.Reply).FirstPosition, shown(call)
			if first <= start || first > r.kept {
				continue
			}
			entries := log[first-start-1 : min(last, r.kept)-start]
			r.Count("acknowledged items found in the restored log", len(entries))
			if !slices.Equal(write.first.Request, requestOf(entries)) || !slices.Equal(withoutRepeats(call.Reply, entries), answerTo(entries)) {
				r.Break(Restored, "%v was answered at %d, where the restored log has %v", call, first, entries[0])
			}
		}
	}
	for _, call := range r.calls {
		if e := call.Excerpt; e.After >= start && e.After+e.Count <= r.kept {
			if r.Count("streamed entries compared", int(e.Count)); e.Sum != sums[e.After+e.Count-start]-sums[e.After-start] {
				r.Break(Restored, "%v gave entries after %d that are not those of the restored log", call, e.After)
			}
		}
	}
}

// checkClosedUntilOpened checks that the ledger takes no payment and expires no hold, opens it, and pays.
func (r *Restore) checkClosedUntilOpened() {
	load := &Load{Cluster: r.Cluster, Accounts: 2, firstAccount: math.MaxInt64 - 9, giveUp: time.Now().Add(time.Minute)}
	load.restoredAs.Store(r.after.Incarnation)
	payer, opener := load.newWriter(), load.newWriter()
	payment := payer.request(payer.plainPayment())
	if r.Ask(callOf(payment), callLimit, payment, new(api.WriteResponse)) {
		r.Break(Restored, "a payment was answered before the ledger was opened")
	}
	var marks []*api.Control
	for bank := range uint32(memberBanks + 1) {
		mark := &api.SetLimit{Limit: api.Limit_LIMIT_RECONCILED, Value: &r.after.Incarnation}
		if bank != operator {
			mark.Bank = &bank
		}
		marks = append(marks, &api.Control{Kind: &api.Control_SetLimit{SetLimit: mark}})
	}
	opener.sendControl(marks...)
	name := opener.nextName()
	open := &api.Control{Kind: &api.Control_Open{Open: &api.Open{Incarnation: r.after.Incarnation}}}
	request := &api.ApplyControlsRequest{ClientId: name.Client, RequestNumber: name.Number, Controls: []*api.Control{open}}
	opened := opener.sendUntilAnswered(Call{Method: ApplyControls, Name: name}, request)
	if !slices.Equal(opened.GetOutcomes(), []api.Outcome{accepted}) || payer.send(payment) == nil {
		r.Break(Restored, "the ledger takes no payment after an Open, whose answer was {%v}", opened)
		return
	}
	for entries, err := range r.Log(r.kept, opened.FirstPosition) {
		if err != nil || slices.ContainsFunc(entries, func(entry *api.Entry) bool { return entry.TransferOrNote() != nil }) {
			r.Break(Restored, "the closed ledger logged a transfer, or its log cannot be read: %v", err)
		}
	}
}

// checkTrees checks that the restored ledger's signed tree extends each recorded tree that has no lost entry, and no
// other. The recorded trees cover the log from the first receipt, so this also shows that old history is unchanged.
func (r *Restore) checkTrees() {
	signed, _ := checkSignatures(r.History, r.Verdict)
	for _, size := range slices.Sorted(maps.Keys(signed.trees)) {
		reply, isKept := new(api.GetConsistencyResponse), signed.first+uint64(size)-1 <= r.kept
		var err error
		for range 5 {
			ctx, cancel := context.WithTimeout(context.Background(), callLimit)
			err = r.connection(Call{Replica: r.anyReplica()}).Invoke(ctx, GetConsistency.path(), &api.GetConsistencyRequest{OldSize: uint64(size)}, reply)
			if cancel(); status.Code(err) != codes.Unavailable {
				break
			}
		}
		if err == nil {
			err = r.extends(signed, reply.Proof, size)
		}
		if (err == nil) != isKept {
			r.Break(Receipts, "whether the restored tree extends the old one of size %d should be %v: %v", size, isKept, err)
		} else if isKept {
			r.Count("receipts: old trees that the restored tree extends", 1)
		}
	}
}

// extends verifies a consistency proof from the restored ledger, with the keys that its replicas now have.
func (r *Restore) extends(signed *Signed, text string, oldSize int64) error {
	keys := NewKeyring(len(r.Cluster.replicas))
	for replica := range r.Cluster.replicas {
		if err := keys.Add(r.status(replica)); err != nil {
			return err
		}
	}
	proof, err := keys.Consistency(text)
	if err != nil {
		return err
	}
	if proof.origin == "mendlog/"+r.before.Founding {
		return errors.New("the restored ledger signs under the old origin")
	}
	return proof.Extends(signed.trees[oldSize])
}
