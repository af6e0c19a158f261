package mendlog

import (
	"errors"
	"fmt"

	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	api "mendlog.example/mendlog.git/clients/go/mendlogv1"
)

// The kinds of failure, for [errors.Is]. A write that fails with one of these did not run in this call. An earlier
// call with the same transfer ID may have, so give a payment a new ID only after a [RefusedError] or [ErrTooOld].
// After any answer to a post, its hold must be closed first.
var (
	// ErrInvalid means that the request is malformed.
	ErrInvalid = errors.New("invalid request")
	// ErrDenied means that the caller may not make this call, or that one side refused the other's certificate.
	ErrDenied = errors.New("denied")
	// ErrNotFound means that what a read named does not exist, or that the caller may not see it.
	ErrNotFound = errors.New("not found")
	// ErrPrecondition means that the cluster's state does not allow the call at present. Keep the transfer's ID.
	ErrPrecondition = errors.New("not possible at present")
	// ErrUnavailable means that no answer came in time. If the call was a write, it was never sent.
	ErrUnavailable = errors.New("no answer from the cluster")
	// ErrStaleCursor means that a restore has given up entries which a feed's reader has seen. See [Client.Feed].
	ErrStaleCursor = errors.New("stale cursor")
	// ErrIDConflict means that a different transfer has used the ID. That transfer may have moved money.
	ErrIDConflict = errors.New("the ID is already used by a different transfer")
	// ErrTooOld means that the transfer is dated outside the ID window, and has never run.
	ErrTooOld = errors.New("the transfer is dated outside the ID window, and has never run (if it is a post, void its hold before you pay in another way)")
	// ErrNotVerified means that a signed receipt, a consistency proof or a list of keys was refused.
	ErrNotVerified = errors.New("not verified")
)

// RefusedError says that the ledger refused a transfer, now or when it was first sent. This is final, and no money
// has moved under its ID.
type RefusedError struct {
	Position uint64
	Outcome  api.Outcome
	// WhyNotOpen is the cause of OUTCOME_HOLD_NOT_OPEN, if it could be found.
	WhyNotOpen NotOpen
	// HoldMayBeOpen is set for a post, unless its hold is known to be closed. The other bank or the operator can still
	// post that hold, so do not pay in another way until you have voided it, or it has expired.
	HoldMayBeOpen bool
}

func (e *RefusedError) Error() string {
	text := fmt.Sprintf("refused at position %d: %s", e.Position, e.Outcome)
	if e.WhyNotOpen != "" {
		text += fmt.Sprintf(" (%s)", e.WhyNotOpen)
	}
	if e.HoldMayBeOpen {
		text += "; the hold may still be posted, so void it before you pay in another way"
	}
	return text
}

// UnknownError says that a write may have run, and may yet. Pass it to [Client.Resolve], or send the same transfers
// again with the same IDs.
//
// It does not wrap its cause, so that [errors.Is] cannot take it for a write that did not run.
type UnknownError struct {
	method  string
	request proto.Message
	options []grpc.CallOption
	cause   error
}

func (e *UnknownError) Error() string {
	return fmt.Sprintf("the outcome is unknown: %v", e.cause)
}

func failure(kind error, format string, arguments ...any) error {
	return fmt.Errorf("%w: %s", kind, fmt.Sprintf(format, arguments...))
}
