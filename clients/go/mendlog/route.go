package mendlog

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"strings"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	api "mendlog.example/mendlog.git/clients/go/mendlogv1"
)

const (
	// A replica promises an answer or an error within 5 s.
	longestAttempt = 6 * time.Second
	// Rate limits are the same at every replica, but one may be short of memory. So a client leaves it after this long.
	longestOverload = 3 * time.Second
	maxRequestBytes = 4 << 20
	// A replica is slow to connect after the client's patience divided by this. A status never waits for a fail-over.
	slowConnectDivisor = 4
)

// finalCodes are the errors that every replica would give, and after which nothing ran. They are not retried.
var finalCodes = map[codes.Code]error{
	codes.InvalidArgument:    ErrInvalid,
	codes.AlreadyExists:      ErrInvalid,
	codes.NotFound:           ErrNotFound,
	codes.FailedPrecondition: ErrPrecondition,
	codes.PermissionDenied:   ErrDenied,
}

// unknownField ends a replica's refusal of a request that one of a later release may take. These words never change.
const unknownField = "has a field that this replica's release does not know"

// isInvalidEverywhere reports whether every attempt must have got this error. Any other is about the last attempt only.
func isInvalidEverywhere(err error) bool {
	return errors.Is(err, ErrInvalid) && !strings.HasSuffix(err.Error(), unknownField)
}

// route chooses the replica for all of a client's calls. Any replica takes any call, so it stays with one until an
// error or a silence, and then tries the next. A needless move is safe, because a write that is sent twice runs once.
type route struct {
	links    []*link
	moves    atomic.Uint64
	closed   atomic.Bool
	deadline time.Duration
	patience time.Duration
}

// withDeadline gives a context the client's deadline, unless it has its own.
func (r *route) withDeadline(ctx context.Context) (context.Context, context.CancelFunc) {
	if _, ok := ctx.Deadline(); ok {
		return context.WithCancel(ctx)
	}
	return context.WithTimeout(ctx, r.deadline)
}

// Invoke makes a unary call at one replica after another. With NewStream, it lets the generated client use a route.
func (r *route) Invoke(ctx context.Context, method string, request, answer any, options ...grpc.CallOption) error {
	encoded, err := proto.Marshal(request.(proto.Message))
	if err != nil {
		return failure(ErrInvalid, "%v", err)
	}
	if len(encoded) > maxRequestBytes {
		return failure(ErrInvalid, "a request may have 4 MiB, and this one has %d bytes", len(encoded))
	}
	ctx, cancel := r.withDeadline(ctx)
	defer cancel()
	written, isWrite := answer.(*api.WriteResponse)
	mayHaveRun := false
	for retries := (retries{route: r}); ; {
		link := retries.link()
		err := retries.connect(ctx, link, retries.patience())
		if err == nil {
			err = link.checkUnderstood(request)
		}
		if err == nil {
			err = retries.attempt(ctx, link, func(ctx context.Context) error {
				return link.conn.Invoke(ctx, method, request, answer, options...)
			})
			if err == nil && isWrite {
				err = checkAnswer(request.(writeRequest), options, written)
			}
			if err == nil {
				return nil
			}
			code := status.Code(err)
			mayHaveRun = mayHaveRun || isWrite && finalCodes[code] == nil && code != codes.Unauthenticated
		}
		err = retries.failed(ctx, link, err)
		if err != nil && mayHaveRun && !isInvalidEverywhere(err) {
			return &UnknownError{method, proto.Clone(request.(proto.Message)), options, err}
		} else if err != nil {
			return err
		}
	}
}

// NewStream opens a stream at the replica that is in use. It is not resumed if that replica fails.
func (r *route) NewStream(ctx context.Context, stream *grpc.StreamDesc, method string, options ...grpc.CallOption) (grpc.ClientStream, error) {
	return (&retries{route: r}).link().conn.NewStream(ctx, stream, method, options...)
}

// retries is the state of one call's attempts.
type retries struct {
	route *route
	// The route's count of moves when the present attempt began.
	moves                                          uint64
	failures, silences, overloads, untrustedInARow int
	overloadedSince                                time.Time
	// The last error that a replica itself reported, which says more than a timeout.
	reason string
}

func (r *retries) link() *link {
	r.moves = r.route.moves.Load()
	return r.route.links[r.moves%uint64(len(r.route.links))]
}

// patience is how long a replica may show no sign of life. It grows with each silence, so a slow network only delays a call.
func (r *retries) patience() time.Duration {
	grown := time.Duration(float64(r.route.patience) * math.Pow(1.5, float64(min(r.silences, 16))))
	return max(min(grown, longestAttempt), r.route.patience)
}

// connect returns once the replica has accepted a connection. Replicas tend to fail a site at a time. So after a
// silence it also tries the next replica if this one is slow, and gives this one up if the other answers first.
func (r *retries) connect(ctx context.Context, link *link, patience time.Duration) error {
	next := r.route.links[(r.moves+1)%uint64(len(r.route.links))]
	if r.silences == 0 || next == link {
		return link.connect(ctx, patience)
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	defer time.AfterFunc(r.route.patience/slowConnectDivisor, func() {
		if _, err := next.status(ctx, patience); err == nil {
			cancel(errSilent)
		}
	}).Stop()
	// A connection to a site that has gone silent still looks ready.
	err := link.greet(ctx, patience)
	if err != nil && errors.Is(context.Cause(ctx), errSilent) {
		return errSilent
	}
	return err
}

// attempt runs a call, and abandons it if the replica stops serving.
func (r *retries) attempt(ctx context.Context, link *link, call func(context.Context) error) error {
	patience := r.patience()
	ctx, cancel := context.WithTimeout(ctx, longestAttempt+patience)
	defer cancel()
	seen := link.signsOfLife.Load()
	defer watch(patience/2, func() bool {
		isServing := link.isServing(ctx, seen, patience/2)
		seen = link.signsOfLife.Load()
		return isServing
	}, cancel)()

	err := call(ctx)
	if err == nil {
		link.signsOfLife.Add(1)
	} else if ctx.Err() != nil && finalCodes[status.Code(err)] == nil {
		return errSilent
	}
	return err
}

// failed moves to the next replica, or pauses. It returns an error if the call must end.
func (r *retries) failed(ctx context.Context, link *link, err error) error {
	code, message := status.Code(err), status.Convert(err).Message()
	if kind := finalCodes[code]; kind != nil {
		if strings.HasSuffix(message, unknownField) {
			r.leave()
		}
		return failure(kind, "%s", message)
	}
	if r.route.closed.Load() {
		return failure(ErrUnavailable, "the client is closed")
	}
	message = link.address + ": " + message
	if trouble, _ := link.trouble.Load().(string); trouble != "" {
		r.reason = fmt.Sprintf("%s; its status says: %s", message, trouble)
	} else if r.reason == "" || code != codes.DeadlineExceeded && code != codes.Canceled {
		r.reason = message
	}
	if code != codes.Unauthenticated {
		r.untrustedInARow = 0
	} else if r.untrustedInARow++; r.untrustedInARow >= len(r.route.links) {
		r.leave()
		return failure(ErrDenied, "%s", message)
	}

	// A caller that gives up says nothing about the replica. One that runs out of time does.
	if !errors.Is(ctx.Err(), context.Canceled) {
		if pauses := r.count(code); pauses > 0 {
			longest := min(5*time.Millisecond<<min(pauses, 8), 250*time.Millisecond)
			select {
			case <-ctx.Done():
			case <-time.After(longest/2 + rand.N(longest/2)):
			}
		}
	}
	if ctx.Err() != nil {
		return fmt.Errorf("%w (%w): %s", ErrUnavailable, ctx.Err(), r.reason)
	}
	return nil
}

// count records a failure, and leaves the replica if it should. It returns how many times the call has had to pause,
// or 0 to try again at once.
func (r *retries) count(code codes.Code) int {
	if code == codes.ResourceExhausted {
		if r.overloadedSince.IsZero() {
			r.overloadedSince = time.Now()
		} else if time.Since(r.overloadedSince) >= longestOverload {
			r.leave()
		}
		r.overloads++
		return r.overloads
	}
	r.leave()
	r.failures++
	if code == codes.DeadlineExceeded {
		r.silences++
	}
	if r.failures%len(r.route.links) != 0 {
		return 0
	}
	return r.failures / len(r.route.links)
}

// leave moves the route on. Many calls may see one replica fail, and only the first moves it.
func (r *retries) leave() {
	r.overloadedSince = time.Time{}
	r.route.moves.CompareAndSwap(r.moves, r.moves+1)
}
