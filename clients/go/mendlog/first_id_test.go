package mendlog

import (
	"context"
	"maps"
	"slices"
	"testing"

	"google.golang.org/grpc"

	api "mendlog.example/mendlog.git/clients/go/mendlogv1"
)

const firstDate = 20_000 * day

// reusedID is a ledger that has forgotten a payment which was logged three days late, and has a later use of its ID.
type reusedID struct{ api.LedgerServiceClient }

func (reusedID) GetTransfers(_ context.Context, request *api.GetTransfersRequest, _ ...grpc.CallOption) (*api.GetTransfersResponse, error) {
	found := &api.GetTransfersResponse{WindowStart: firstDate + 4*day, Forgotten: &api.ForgottenIds{Epochs: 1}}
	add := func(position, dated, logged uint64) {
		transfer := &api.Entry_Transfer{Transfer: &api.Transfer{CreatedAt: dated}}
		entry := &api.Entry{Position: position, Time: logged, Outcome: api.Outcome_OUTCOME_ACCEPTED, Operation: transfer}
		found.Entries = append(found.Entries, entry)
	}
	if logged := firstDate + 3*day; request.IncludeKept {
		add(9, firstDate+5*day, firstDate+5*day)
	} else if request.GetSince() <= logged && logged <= request.GetUntil() {
		add(3, firstDate, logged)
	}
	return found, nil
}

func TestALaterPaymentUnderAnIDIsNotTakenForTheOneWithTheGivenDate(t *testing.T) {
	id := "0b9d6f3a-8e21-4d7c-b5a4-91c3e7f20d68"
	search := paymentSearch{ledger: reusedID{}, id: id, sender: 1, date: firstDate, dates: map[uint64]uint64{}}
	if err := search.run(t.Context()); err != nil {
		t.Fatal(err)
	}
	if found := slices.Collect(maps.Keys(search.dates)); !slices.Equal(found, []uint64{3}) {
		t.Fatalf("found %v", found)
	}
}
