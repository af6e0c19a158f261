package mendlog

import (
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	api "mendlog.example/mendlog.git/clients/go/mendlogv1"
)

// Receipt is the durable answer for one account, transfer or control. A refusal has a position too.
type Receipt struct {
	Position uint64
	// For a transfer, OUTCOME_DUPLICATE_ID means that a different transfer owns its ID.
	Outcome api.Outcome
	// Earlier says that the same transfer had been sent before, and that the position and outcome are from that time.
	Earlier bool
	// Moved is what an accepted sweep moved, and 0 for any other item. See [UpTo].
	Moved uint64
}

// Accepted says whether the item took effect.
func (r Receipt) Accepted() bool {
	return r.Outcome == api.Outcome_OUTCOME_ACCEPTED
}

var errUnexplained = status.Error(codes.Unavailable, "a transfer did not run now, and this replica cannot say what "+
	"became of it before: its archive is slow or out of reach, or it runs release 0.5")

// explainsEveryRepeat says whether the answer to some transfers has each one's true outcome.
func explainsEveryRepeat(answer *api.WriteResponse) bool {
	explained := make(map[uint32]bool, len(answer.Repeats))
	for _, repeat := range answer.Repeats {
		switch repeat.Kind {
		case api.RepeatKind_REPEAT_KIND_SAME, api.RepeatKind_REPEAT_KIND_CONFLICT,
			api.RepeatKind_REPEAT_KIND_NEVER_RAN, api.RepeatKind_REPEAT_KIND_PROVISIONAL:
			explained[repeat.Index] = true
		}
	}
	for index, outcome := range answer.Outcomes {
		isRepeat := outcome == api.Outcome_OUTCOME_DUPLICATE_ID || outcome == api.Outcome_OUTCOME_TOO_OLD
		if isRepeat && !explained[uint32(index)] {
			return false
		}
	}
	return true
}

// receiptsOf reports what the replica says of each item. With `firstOutcomes`, a repeat gets its first outcome.
func receiptsOf(answer *api.WriteResponse, firstOutcomes bool) []Receipt {
	receipts := make([]Receipt, len(answer.Outcomes))
	for index, outcome := range answer.Outcomes {
		receipts[index] = Receipt{Position: answer.FirstPosition + uint64(index), Outcome: outcome}
		if index < len(answer.Moved) {
			receipts[index].Moved = answer.Moved[index]
		}
	}
	if !firstOutcomes {
		return receipts
	}
	for _, repeat := range answer.Repeats {
		receipt := &receipts[repeat.Index]
		switch {
		case repeat.Kind == api.RepeatKind_REPEAT_KIND_CONFLICT:
			receipt.Outcome = api.Outcome_OUTCOME_DUPLICATE_ID
		case repeat.Kind == api.RepeatKind_REPEAT_KIND_PROVISIONAL:
			receipt.Outcome = api.Outcome_OUTCOME_TOO_MANY_UNDATED_IDS
		case repeat.FirstPosition != 0:
			*receipt = Receipt{Position: repeat.FirstPosition, Outcome: repeat.FirstOutcome, Earlier: true, Moved: repeat.FirstMoved}
		}
	}
	return receipts
}
