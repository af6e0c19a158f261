package mendlog

import (
	"context"
	"errors"
	"net"
	"slices"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	api "mendlog.example/mendlog.git/clients/go/mendlogv1"
)

// fakeReplica gives the answers that a real cluster cannot be made to give on demand.
type fakeReplica struct {
	api.UnimplementedLedgerServiceServer
	api.UnimplementedReplicaServiceServer
	version string
	// incarnation is the one that a request of transfers must name.
	incarnation uint64
	write       func(context.Context) (*api.WriteResponse, error)
	feed        func(*api.ReadLogRequest, grpc.ServerStreamingServer[api.ReadLogResponse]) error
}

func (f *fakeReplica) GetStatus(context.Context, *api.GetStatusRequest) (*api.GetStatusResponse, error) {
	return &api.GetStatusResponse{Role: api.Role_ROLE_PRIMARY, Version: f.version}, nil
}

func (f *fakeReplica) CreateTransfers(ctx context.Context, request *api.CreateTransfersRequest) (*api.WriteResponse, error) {
	if request.GetIncarnation() != f.incarnation {
		return nil, status.Error(codes.FailedPrecondition, "fenced")
	}
	return f.answer(ctx, request)
}

func (f *fakeReplica) Approve(ctx context.Context, request *api.ApproveRequest) (*api.WriteResponse, error) {
	return f.answer(ctx, request)
}

// answer names the request in what `write` gives, unless that names another.
func (f *fakeReplica) answer(ctx context.Context, request writeRequest) (*api.WriteResponse, error) {
	given, err := f.write(ctx)
	if err != nil {
		return nil, err
	}
	answer := &api.WriteResponse{ClientId: request.GetClientId(), RequestNumber: request.GetRequestNumber()}
	proto.Merge(answer, given)
	return answer, nil
}

func (f *fakeReplica) ReadLog(request *api.ReadLogRequest, stream grpc.ServerStreamingServer[api.ReadLogResponse]) error {
	return f.feed(request, stream)
}

func clientOf(t *testing.T, replicas ...*fakeReplica) *Client {
	return clientWith(t, Config{InOrder: true, Deadline: time.Minute, Patience: time.Minute}, replicas...)
}

// clientWith adds the replicas' addresses after any that the configuration has.
func clientWith(t *testing.T, config Config, replicas ...*fakeReplica) *Client {
	for _, replica := range replicas {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		server := grpc.NewServer()
		api.RegisterLedgerServiceServer(server, replica)
		api.RegisterReplicaServiceServer(server, replica)
		go server.Serve(listener)
		t.Cleanup(server.Stop)
		config.Addresses = append(config.Addresses, listener.Addr().String())
	}
	client, err := NewClient(config)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(client.Close)
	return client
}

func failing(code codes.Code) *fakeReplica {
	return &fakeReplica{write: func(context.Context) (*api.WriteResponse, error) { return nil, status.Error(code, "no") }}
}

func answering(outcome api.Outcome, repeats ...*api.Repeat) *fakeReplica {
	return &fakeReplica{write: func(context.Context) (*api.WriteResponse, error) {
		return &api.WriteResponse{FirstPosition: 9, Outcomes: []api.Outcome{outcome}, Repeats: repeats}, nil
	}}
}

func requireUnknown(t *testing.T, err error) *UnknownError {
	t.Helper()
	unknown, ok := errors.AsType[*UnknownError](err)
	if !ok || errors.Is(err, ErrUnavailable) || errors.Is(err, ErrDenied) {
		t.Fatalf("want only an unknown outcome, got %v", err)
	}
	return unknown
}

func TestTheNeighbourOfASilentReplicaIsNotWaitedFor(t *testing.T) {
	// The deadline would pass during a second silence.
	config := Config{InOrder: true, Patience: 2 * time.Second, Deadline: 4500 * time.Millisecond}
	for range 2 {
		silent, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		defer silent.Close()
		config.Addresses = append(config.Addresses, silent.Addr().String())
	}
	client := clientWith(t, config, answering(api.Outcome_OUTCOME_ACCEPTED))
	if _, err := client.Pay(t.Context(), NewTransfer(1, 2, 3)); err != nil {
		t.Fatal(err)
	}
}

func TestAWriteThatMayHaveRunStaysUnknownWhateverLaterAttemptsGet(t *testing.T) {
	client := clientOf(t, failing(codes.Unavailable), failing(codes.PermissionDenied))
	_, err := client.Pay(t.Context(), NewTransfer(1, 2, 3))
	_, err = client.Resolve(t.Context(), requireUnknown(t, err))
	requireUnknown(t, err)
}

func TestAWriteInFlightIsUnknownIfItsCallerGivesUpOrClosesTheClient(t *testing.T) {
	for _, closes := range []bool{false, true} {
		arrived := make(chan struct{})
		client := clientOf(t, &fakeReplica{write: func(ctx context.Context) (*api.WriteResponse, error) {
			close(arrived)
			<-ctx.Done()
			return nil, ctx.Err()
		}})
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		go func() {
			if <-arrived; closes {
				client.Close()
			} else {
				cancel()
			}
		}()
		_, err := client.Pay(ctx, NewTransfer(1, 2, 3))
		requireUnknown(t, err)
		if _, err := client.Pay(ctx, NewTransfer(1, 2, 3)); !closes && !errors.Is(err, context.Canceled) || !errors.Is(err, ErrUnavailable) {
			t.Fatalf("want a later write to be reported as not sent, got %v", err)
		}
	}
}

func TestADuplicateThatOneReplicaCannotExplainIsSentToTheNext(t *testing.T) {
	duplicate := api.Outcome_OUTCOME_DUPLICATE_ID
	client := clientOf(t,
		answering(duplicate),
		answering(duplicate, &api.Repeat{Kind: api.RepeatKind_REPEAT_KIND_UNKNOWN}),
		answering(duplicate, &api.Repeat{Kind: api.RepeatKind_REPEAT_KIND_SAME, FirstOutcome: api.Outcome_OUTCOME_ACCEPTED, FirstPosition: 4}),
	)
	if receipt, err := client.Pay(t.Context(), NewTransfer(1, 2, 3)); err != nil || receipt.Position != 4 || !receipt.Earlier {
		t.Fatalf("got %v, %v", receipt, err)
	}
}

func TestAnOutcomeThatIsNewerThanTheClientIsNoFinalRefusal(t *testing.T) {
	if _, err := clientOf(t, answering(250)).Pay(t.Context(), NewTransfer(1, 2, 3)); !errors.Is(err, ErrPrecondition) {
		t.Fatalf("got %v", err)
	}
}

func TestBadInputIsRefusedBeforeItIsSent(t *testing.T) {
	client := clientOf(t, answering(api.Outcome_OUTCOME_ACCEPTED))
	inSeconds, notText := NewTransfer(1, 2, 3), NewTransfer(1, 2, 3)
	inSeconds.CreatedAt, notText.Reference = 1_800_000_000, "\xff"
	for _, transfer := range []*api.Transfer{inSeconds, notText} {
		if _, err := client.Pay(t.Context(), transfer); !errors.Is(err, ErrInvalid) {
			t.Errorf("%v got %v", transfer, err)
		}
	}
	if _, err := client.Transfers(t.Context(), &api.GetTransfersRequest{Until: &inSeconds.CreatedAt}); !errors.Is(err, ErrInvalid) {
		t.Errorf("a search got %v", err)
	}
}

func TestAFeedResumesWithItsPositionItsNewIncarnationAndWhatIsLeftOfItsLimit(t *testing.T) {
	// It sends one entry of a restored log, and then fails.
	replica := &fakeReplica{feed: func(request *api.ReadLogRequest, stream grpc.ServerStreamingServer[api.ReadLogResponse]) error {
		next := request.AfterPosition + 1
		if next > 1 && request.Incarnation != 7 || request.Limit != 4-next {
			return status.Errorf(codes.InvalidArgument, "resumed with %v", request)
		}
		if err := stream.Send(&api.ReadLogResponse{Entries: []*api.Entry{{Position: next}}, ThroughPosition: next, Incarnation: 7}); err != nil {
			return err
		}
		return status.Error(codes.Unavailable, "gone")
	}}
	var positions []uint64
	for page, err := range clientOf(t, replica, replica).Feed(t.Context(), &api.ReadLogRequest{Follow: true, Limit: 3}) {
		if err != nil {
			t.Fatal(err)
		}
		positions = append(positions, page.Entries[0].Position)
	}
	if !slices.Equal(positions, []uint64{1, 2, 3}) {
		t.Fatalf("got %v", positions)
	}
}

// Bug S433.
func TestAnOlderReplicasRefusalSaysNothingOfAnEarlierAttempt(t *testing.T) {
	older := &fakeReplica{write: func(context.Context) (*api.WriteResponse, error) {
		return nil, status.Error(codes.InvalidArgument, "Transfer has a field that this replica's release does not know")
	}}
	client := clientOf(t, failing(codes.Unavailable), older, older, answering(api.Outcome_OUTCOME_ACCEPTED))
	_, err := client.Pay(t.Context(), NewTransfer(1, 2, 3))
	_, err = client.Resolve(t.Context(), requireUnknown(t, err))
	if _, err = client.Resolve(t.Context(), requireUnknown(t, err)); err != nil {
		t.Fatal(err)
	}
	if _, err = clientOf(t, older).Pay(t.Context(), NewTransfer(1, 2, 3)); !errors.Is(err, ErrInvalid) {
		t.Fatalf("want a first attempt to be invalid, got %v", err)
	}
}

func TestAnAnswerToAnotherRequestIsNoAnswer(t *testing.T) {
	accepted := []api.Outcome{api.Outcome_OUTCOME_ACCEPTED}
	for _, wrong := range []*api.WriteResponse{
		{Outcomes: accepted, ClientId: "0b9d6f3a-8e21-4d7c-b5a4-91c3e7f20d68"},
		{Outcomes: accepted, RequestNumber: 99},
		{},
		{Outcomes: slices.Repeat(accepted, 2)},
		{Outcomes: accepted, Repeats: []*api.Repeat{{Index: 1, Kind: api.RepeatKind_REPEAT_KIND_CONFLICT}}},
	} {
		replica := &fakeReplica{write: func(context.Context) (*api.WriteResponse, error) { return wrong, nil }}
		_, err := clientOf(t, replica, failing(codes.PermissionDenied)).Pay(t.Context(), NewTransfer(1, 2, 3))
		requireUnknown(t, err)
		_, err = clientOf(t, replica, failing(codes.PermissionDenied)).Approve(t.Context(), &api.Proposal{Count: 1})
		requireUnknown(t, err)
	}
}

func TestAnApprovalThatNoReplicaExplainsIsUnknown(t *testing.T) {
	for _, replica := range []*fakeReplica{
		answering(api.Outcome_OUTCOME_TOO_OLD),
		answering(api.Outcome_OUTCOME_DUPLICATE_ID, &api.Repeat{Kind: api.RepeatKind_REPEAT_KIND_UNKNOWN}),
	} {
		_, err := clientOf(t, replica, failing(codes.PermissionDenied)).Approve(t.Context(), &api.Proposal{Count: 1})
		requireUnknown(t, err)
	}
}

func TestARepeatThatIsInDoubtIsNotFinalAndIsNotSentAgain(t *testing.T) {
	doubt := &api.Repeat{Kind: api.RepeatKind_REPEAT_KIND_UNKNOWN, FirstPosition: 3, FirstOutcome: api.Outcome_OUTCOME_ACCEPTED}
	_, err := clientOf(t, answering(api.Outcome_OUTCOME_DUPLICATE_ID, doubt)).Pay(t.Context(), NewTransfer(1, 2, 3))
	if !errors.Is(err, ErrPrecondition) {
		t.Fatalf("got %v", err)
	}
}

func TestAReplicaThatWouldIgnoreAFieldIsNotSentIt(t *testing.T) {
	replica := answering(api.Outcome_OUTCOME_ACCEPTED)
	replica.version = "0.4.0 (abc)"
	client, firm := clientOf(t, replica), NewTransfer(1, 2, 3)
	firm.Firm = true
	if _, err := client.Pay(t.Context(), firm); !errors.Is(err, ErrPrecondition) {
		t.Errorf("a firm hold got %v", err)
	}
	if _, err := client.Ledger.ListOpenHolds(t.Context(), &api.ListOpenHoldsRequest{Incoming: true}); !errors.Is(err, ErrPrecondition) {
		t.Errorf("a list of incoming holds got %v", err)
	}
	if _, err := client.Pay(t.Context(), NewTransfer(1, 2, 3)); err != nil {
		t.Errorf("a plain payment got %v", err)
	}
}

func TestAWriteIsResolvedInItsClientsIncarnation(t *testing.T) {
	restored := answering(api.Outcome_OUTCOME_ACCEPTED)
	restored.incarnation = 7
	client := clientOf(t, failing(codes.Unavailable), restored)
	_, err := client.Pay(t.Context(), NewTransfer(1, 2, 3))
	_, err = client.Resolve(t.Context(), requireUnknown(t, err))
	if _, err = client.InIncarnation(7).Resolve(t.Context(), requireUnknown(t, err)); err != nil {
		t.Fatal(err)
	}
}
