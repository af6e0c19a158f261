package mendlog

import (
	"context"
	"crypto/tls"
	"net"
	"regexp"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/connectivity"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/keepalive"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/reflect/protoreflect"

	api "mendlog.example/mendlog.git/clients/go/mendlogv1"
)

// A look-up of 10,000 IDs that several senders have used can pass gRPC's default of 4 MiB.
const maxAnswerBytes = 64 << 20

var errSilent = status.Error(codes.DeadlineExceeded, "it did not answer")

var beforeRelease5 = regexp.MustCompile(`^0\.[0-4]\.`)

// The highest number of a field of a transfer that every release knows.
const lastFieldOfLevel3 = 12

// link is the connection to one replica. It connects when it is first used.
type link struct {
	address string
	conn    *grpc.ClientConn
	// refusal says why the last TLS handshake was refused, if it was.
	refusal atomic.Pointer[string]
	// trouble is the problem that the replica reported in its last status.
	trouble atomic.Value
	// ignoresUnknownFields says that the last status came from a release before 0.5.0.
	ignoresUnknownFields atomic.Bool
	// signsOfLife counts answers, and statuses that said that the replica was serving.
	signsOfLife atomic.Uint64
	// asking is held by the one call that asks for the status on behalf of all that are waiting.
	asking chan struct{}
}

func newLink(address string, config *tls.Config) (*link, error) {
	if _, _, err := net.SplitHostPort(address); err != nil {
		return nil, failure(ErrInvalid, "%v", err)
	}
	l := &link{address: address, asking: make(chan struct{}, 1)}
	security := insecure.NewCredentials()
	if config != nil {
		security = watchedTLS{credentials.NewTLS(config), &l.refusal}
	}
	var err error
	// The name is resolved on each connection, so a replica may change its address.
	l.conn, err = grpc.NewClient("passthrough:///"+address,
		grpc.WithTransportCredentials(security),
		grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(maxAnswerBytes)),
		grpc.WithConnectParams(grpc.ConnectParams{
			Backoff:           backoff.Config{BaseDelay: 50 * time.Millisecond, Multiplier: 2, Jitter: 0.2, MaxDelay: time.Second},
			MinConnectTimeout: longestAttempt,
		}),
		grpc.WithKeepaliveParams(keepalive.ClientParameters{Time: 10 * time.Second, Timeout: longestAttempt}),
	)
	if err != nil {
		return nil, failure(ErrInvalid, "%s: %v", address, err)
	}
	return l, nil
}

// connect returns once the replica has accepted a connection. No write is sent before that, so that an outage gives
// "nothing ran" and not an unknown outcome.
func (l *link) connect(ctx context.Context, patience time.Duration) error {
	if ctx.Err() != nil {
		return errSilent
	}
	if l.conn.GetState() == connectivity.Ready && l.trouble.Load() != nil {
		return nil
	}
	return l.greet(ctx, patience)
}

// greet returns once the replica has answered a status call.
func (l *link) greet(ctx context.Context, patience time.Duration) error {
	_, err := l.status(ctx, patience)
	if reason := l.refusal.Load(); err != nil && reason != nil {
		return status.Error(codes.Unauthenticated, *reason)
	}
	return err
}

// checkUnderstood fails if the replica would ignore a field of a request, and so run another one and report success.
func (l *link) checkUnderstood(request any) error {
	if !l.ignoresUnknownFields.Load() {
		return nil
	}
	hasNewerField := false
	switch request := request.(type) {
	case *api.ListOpenHoldsRequest:
		hasNewerField = request.Incoming
	case interface{ GetTransfers() []*api.Transfer }:
		for _, transfer := range request.GetTransfers() {
			transfer.ProtoReflect().Range(func(field protoreflect.FieldDescriptor, _ protoreflect.Value) bool {
				hasNewerField = hasNewerField || field.Number() > lastFieldOfLevel3
				return true
			})
		}
	}
	if !hasNewerField {
		return nil
	}
	return status.Error(codes.FailedPrecondition, l.address+" runs a release from before 0.5.0, which would ignore part of this request; upgrade the replicas first")
}

func (l *link) status(ctx context.Context, patience time.Duration) (*api.GetStatusResponse, error) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	answer, err := api.NewReplicaServiceClient(l.conn).GetStatus(ctx, &api.GetStatusRequest{})
	if err == nil {
		l.ignoresUnknownFields.Store(beforeRelease5.MatchString(answer.Version))
		l.trouble.Store(answer.Trouble)
	}
	return answer, err
}

// isServing says whether the replica has shown a sign of life since the count was `seen`, and asks it if not.
func (l *link) isServing(ctx context.Context, seen uint64, patience time.Duration) bool {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	select {
	case l.asking <- struct{}{}:
		defer func() { <-l.asking }()
	case <-ctx.Done():
	}
	if l.signsOfLife.Load() == seen {
		answer, err := l.status(ctx, patience)
		if err == nil && answer.Trouble == "" && (answer.Role == api.Role_ROLE_PRIMARY || answer.Role == api.Role_ROLE_BACKUP) {
			l.signsOfLife.Add(1)
		}
	}
	return l.signsOfLife.Load() != seen
}

// watch calls `isAlive` after each `period` until the returned function is called. Once it is false, `cancel` is called.
func watch(period time.Duration, isAlive func() bool, cancel func()) (stop func()) {
	stopped := make(chan struct{})
	timer := time.AfterFunc(period, func() {
		for isAlive() {
			select {
			case <-stopped:
				return
			case <-time.After(period):
			}
		}
		select {
		case <-stopped:
		default:
			cancel()
		}
	})
	return func() {
		timer.Stop()
		close(stopped)
	}
}
