package mendlog

import (
	"cmp"
	"context"
	"slices"

	"google.golang.org/protobuf/proto"

	api "mendlog.example/mendlog.git/clients/go/mendlogv1"
)

const (
	// One answer has 1 MiB of attachments, which is this many of the longest.
	attachmentsPerAnswer = 256
	returnsPerPage       = 100
)

// Transfers calls GetTransfers, and asks again for any attachments that its answer left out.
func (c *Client) Transfers(ctx context.Context, request *api.GetTransfersRequest) (*api.GetTransfersResponse, error) {
	if err := checkTimes(request.GetSince(), request.GetUntil()); err != nil {
		return nil, err
	}
	ctx, cancel := c.route.withDeadline(ctx)
	defer cancel()
	answer, err := c.Ledger.GetTransfers(ctx, request)
	if err != nil {
		return nil, err
	}
	// The later rounds are for IDs that several senders have used.
	for _, atOnce := range []int{attachmentsPerAnswer, 16, 1} {
		places := map[uint64][]int{}
		var ids []string
		for place, entry := range answer.Entries {
			if entry.OmittedAttachment != 0 {
				places[entry.Position] = append(places[entry.Position], place)
				ids = append(ids, cmp.Or(entry.GetTransfer(), entry.GetNote()).GetId())
			}
		}
		for some := range slices.Chunk(slices.Compact(ids), atOnce) {
			again := proto.CloneOf(request)
			again.Ids = some
			found, err := c.Ledger.GetTransfers(ctx, again)
			if err != nil {
				return nil, err
			}
			for _, entry := range found.Entries {
				for _, place := range places[entry.Position] {
					if entry.OmittedAttachment == 0 {
						answer.Entries[place] = entry
					}
				}
			}
		}
	}
	if slices.ContainsFunc(answer.Entries, func(entry *api.Entry) bool { return entry.OmittedAttachment != 0 }) {
		return nil, failure(ErrUnavailable, "some attachments could not be read; name the sender, and try again")
	}
	return answer, nil
}

// Holds gives the states of from 1 to 1,000 holds, by the positions at which they were placed, with their attachments.
// A position is left out unless it has an accepted hold that names an account of yours.
func (c *Client) Holds(ctx context.Context, positions ...uint64) ([]*api.Hold, error) {
	ctx, cancel := c.route.withDeadline(ctx)
	defer cancel()
	answer, err := c.Ledger.GetHolds(ctx, &api.GetHoldsRequest{Positions: positions})
	if err != nil {
		return nil, err
	}
	var partial []uint64
	for _, hold := range answer.Holds {
		if hold.ClosedBy.GetOmittedAttachment() != 0 {
			partial = append(partial, hold.Position)
		}
	}
	whole := map[uint64]*api.Hold{}
	for some := range slices.Chunk(partial, attachmentsPerAnswer) {
		found, err := c.Ledger.GetHolds(ctx, &api.GetHoldsRequest{Positions: some})
		if err != nil {
			return nil, err
		}
		for _, hold := range found.Holds {
			whole[hold.Position] = hold
		}
	}
	for place, hold := range answer.Holds {
		answer.Holds[place] = cmp.Or(whole[hold.Position], hold)
	}
	return answer.Holds, nil
}

// Returns lists the accepted returns of the payment or posted hold at a position, oldest first.
func (c *Client) Returns(ctx context.Context, paymentPosition uint64) ([]*api.Entry, error) {
	var found []*api.Entry
	for returned := uint64(0); ; {
		request := &api.GetReturnableRequest{PaymentPosition: paymentPosition, ListReturns: returnsPerPage, AfterReturned: returned}
		page, err := c.Ledger.GetReturnable(ctx, request)
		if err != nil {
			return nil, err
		}
		found = append(found, page.Returns...)
		if len(page.Returns) < returnsPerPage {
			return found, nil
		}
		for _, entry := range page.Returns {
			returned += entry.GetTransfer().GetAmount()
		}
	}
}
