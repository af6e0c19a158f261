package mendlog

import (
	"bytes"
	"slices"

	"github.com/google/uuid"
	"google.golang.org/grpc"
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

var errMismatched = status.Error(codes.Unavailable, "its answer is not that of this request")

// writeRequest is the request of any write.
type writeRequest interface {
	GetClientId() string
	GetRequestNumber() uint64
}

// itemCount tells a route how many outcomes an approval gets, which its request does not say.
type itemCount struct {
	grpc.EmptyCallOption
	count int
}

// countOf gives the number of outcomes that a write must get, unless that is not known.
func countOf(request writeRequest, options []grpc.CallOption) (int, bool) {
	switch request := request.(type) {
	case *api.CreateTransfersRequest:
		return len(request.Transfers), true
	case *api.CreateAccountsRequest:
		return len(request.Accounts), true
	case *api.ApplyControlsRequest:
		return len(request.Controls), true
	case *api.ProposeRequest:
		return len(request.Accounts) + len(request.Transfers) + len(request.Controls), true
	}
	for _, option := range options {
		if given, ok := option.(itemCount); ok {
			return given.count, given.count > 0
		}
	}
	return 0, false
}

// clientOfWrite gives the client ID of a request or an answer, from either of its forms.
func clientOfWrite(message writeRequest) []byte {
	if binary, ok := message.(interface{ GetBinaryClientId() []byte }); ok && len(binary.GetBinaryClientId()) > 0 {
		return binary.GetBinaryClientId()
	}
	id, err := uuid.Parse(message.GetClientId())
	if err != nil {
		return nil
	}
	return id[:]
}

// isInDoubt says whether the replica has found the ID's earlier use, and cannot say more however often it is asked.
func isInDoubt(repeat *api.Repeat) bool {
	return repeat.Kind == api.RepeatKind_REPEAT_KIND_UNKNOWN && repeat.FirstPosition != 0
}

// checkAnswer fails unless an answer is this request's own, and has the true outcome of each of its items.
func checkAnswer(request writeRequest, options []grpc.CallOption, answer *api.WriteResponse) error {
	count := len(answer.Outcomes)
	due, isKnown := countOf(request, options)
	isBeyond := func(repeat *api.Repeat) bool { return int(repeat.Index) >= count }
	if !bytes.Equal(clientOfWrite(answer), clientOfWrite(request)) || answer.RequestNumber != request.GetRequestNumber() ||
		count == 0 || isKnown && count != due || slices.ContainsFunc(answer.Repeats, isBeyond) {
		return errMismatched
	}
	explained := make(map[uint32]bool, len(answer.Repeats))
	for _, repeat := range answer.Repeats {
		switch repeat.Kind {
		case api.RepeatKind_REPEAT_KIND_SAME, api.RepeatKind_REPEAT_KIND_CONFLICT,
			api.RepeatKind_REPEAT_KIND_NEVER_RAN, api.RepeatKind_REPEAT_KIND_PROVISIONAL:
			explained[repeat.Index] = true
		default:
			if !isInDoubt(repeat) && answer.Outcomes[repeat.Index] != api.Outcome_OUTCOME_ID_UNVERIFIABLE {
				return errUnexplained
			}
			explained[repeat.Index] = true
		}
	}
	// Release 0.5 lists no repeat. In other writes, a duplicate that is not listed is an account.
	_, areTransfers := request.(*api.CreateTransfersRequest)
	for index, outcome := range answer.Outcomes {
		isRepeat := outcome == api.Outcome_OUTCOME_DUPLICATE_ID && areTransfers || outcome == api.Outcome_OUTCOME_TOO_OLD
		if isRepeat && !explained[uint32(index)] {
			return errUnexplained
		}
	}
	return nil
}

// receiptsOf reports what the replica says of each item, in an answer that checkAnswer has passed. A repeat gets its
// first outcome.
func receiptsOf(answer *api.WriteResponse) []Receipt {
	receipts := make([]Receipt, len(answer.Outcomes))
	for index, outcome := range answer.Outcomes {
		receipts[index] = Receipt{Position: answer.FirstPosition + uint64(index), Outcome: outcome}
		if index < len(answer.Moved) {
			receipts[index].Moved = answer.Moved[index]
		}
	}
	for _, repeat := range answer.Repeats {
		receipt := &receipts[repeat.Index]
		switch {
		case repeat.Kind == api.RepeatKind_REPEAT_KIND_CONFLICT:
			receipt.Outcome = api.Outcome_OUTCOME_DUPLICATE_ID
		case repeat.Kind == api.RepeatKind_REPEAT_KIND_PROVISIONAL:
			receipt.Outcome = api.Outcome_OUTCOME_TOO_MANY_UNDATED_IDS
		case isInDoubt(repeat):
			receipt.Outcome = api.Outcome_OUTCOME_ID_UNVERIFIABLE
		case repeat.FirstPosition != 0 && (repeat.Kind == api.RepeatKind_REPEAT_KIND_SAME || repeat.Kind == api.RepeatKind_REPEAT_KIND_NEVER_RAN):
			*receipt = Receipt{Position: repeat.FirstPosition, Outcome: repeat.FirstOutcome, Earlier: true, Moved: repeat.FirstMoved}
		}
	}
	return receipts
}
