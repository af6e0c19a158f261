package main

import (
	"context"
	"net"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"mendlog.example/mendlog.git/clients/go/mendlog"
	api "mendlog.example/mendlog.git/clients/go/mendlogv1"
)

// failingReplica fails a write with each of its codes in turn, and then accepts it.
type failingReplica struct {
	api.UnimplementedLedgerServiceServer
	api.UnimplementedReplicaServiceServer
	failures chan codes.Code
}

func (*failingReplica) GetStatus(context.Context, *api.GetStatusRequest) (*api.GetStatusResponse, error) {
	return &api.GetStatusResponse{Role: api.Role_ROLE_PRIMARY}, nil
}

func (f *failingReplica) CreateTransfers(_ context.Context, request *api.CreateTransfersRequest) (*api.WriteResponse, error) {
	if code, ok := <-f.failures; ok {
		return nil, status.Error(code, "scripted")
	}
	accepted := []api.Outcome{api.Outcome_OUTCOME_ACCEPTED}
	return &api.WriteResponse{ClientId: request.ClientId, RequestNumber: request.RequestNumber, Outcomes: accepted}, nil
}

func TestTheExampleKeepsAnUnknownOutcomeUntilItHasAnAnswer(t *testing.T) {
	// The first attempt may have run. Each of the next two says only that it did not run itself.
	replica := &failingReplica{failures: make(chan codes.Code, 3)}
	for _, code := range []codes.Code{codes.Unavailable, codes.PermissionDenied, codes.PermissionDenied} {
		replica.failures <- code
	}
	close(replica.failures)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	server := grpc.NewServer()
	api.RegisterLedgerServiceServer(server, replica)
	api.RegisterReplicaServiceServer(server, replica)
	go server.Serve(listener)
	defer server.Stop()
	client, err := mendlog.NewClient(mendlog.Config{Addresses: []string{listener.Addr().String()}})
	if err != nil {
		t.Fatal(err)
	}
	defer client.Close()

	if err := pay(t.Context(), client); err != nil {
		t.Fatalf("a payment that may have run ended with %v", err)
	}
}
