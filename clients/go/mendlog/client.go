// Package mendlog is a client of a mendlog cluster. It numbers requests, moves to another replica on an error or a
// silence, retries so that a write runs once, and resumes a feed.
//
// Accounts, transfers and entries are the messages of package mendlogv1, whose comments give the ledger's rules.
// Amounts are whole minor units, and times in messages are nanoseconds since 1970.
package mendlog

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync/atomic"
	"time"

	"github.com/google/uuid"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	api "mendlog.example/mendlog.git/clients/go/mendlogv1"
)

// Config says how to reach a cluster.
type Config struct {
	// Addresses are the replicas' host:port.
	Addresses []string
	// TLS comes from [LoadTLS]. Without it, the client sends plain text.
	TLS *tls.Config
	// Deadline limits a call, with its retries, if its context has no deadline. The default is 10 s.
	Deadline time.Duration
	// Patience is how long a replica may show no sign of life before the client leaves it. The default is 200 ms.
	Patience time.Duration
	// InOrder tries the addresses in the order given. By default they are shuffled, which spreads clients over the cluster.
	InOrder bool
}

// Client is a client of one cluster. Goroutines may share it.
type Client struct {
	// Ledger has every call of the API, such as GetAccounts and GetStatement. Its unary calls fail over, and return this
	// package's errors. Its streams do not fail over, so read the log with [Client.Feed].
	Ledger api.LedgerServiceClient

	route       *route
	id          string
	requests    atomic.Uint64
	incarnation *uint64
}

// NewClient makes a client, which connects on its first call.
func NewClient(config Config) (*Client, error) {
	if len(config.Addresses) == 0 {
		return nil, failure(ErrInvalid, "a client needs the address of at least one replica")
	}
	if config.Deadline < 0 || config.Patience < 0 {
		return nil, failure(ErrInvalid, "Deadline and Patience must not be negative")
	}
	r := &route{deadline: cmp.Or(config.Deadline, 10*time.Second), patience: cmp.Or(config.Patience, 200*time.Millisecond)}
	client := &Client{Ledger: api.NewLedgerServiceClient(r), route: r, id: uuid.NewString()}
	for _, address := range config.Addresses {
		link, err := newLink(strings.TrimSpace(address), config.TLS)
		if err != nil {
			client.Close()
			return nil, err
		}
		r.links = append(r.links, link)
	}
	if !config.InOrder {
		rand.Shuffle(len(r.links), func(i, j int) { r.links[i], r.links[j] = r.links[j], r.links[i] })
	}
	return client, nil
}

// Close ends the client's calls and connections. A write that was in flight gets an [UnknownError].
func (c *Client) Close() {
	c.route.closed.Store(true)
	for _, link := range c.route.links {
		// This fails only if the connection is closed already.
		_ = link.conn.Close()
	}
}

// InIncarnation returns a client whose transfers name an incarnation, and so pass the fence of the restore that began it.
//
// After a restore, a transfer that may be older than it gets [ErrPrecondition], since it may have been refused. Send it
// with this client once your records show that it was not. Closing either client closes both.
func (c *Client) InIncarnation(incarnation uint64) *Client {
	return &Client{Ledger: c.Ledger, route: c.route, id: uuid.NewString(), incarnation: &incarnation}
}

// Pay makes one transfer, and returns its receipt if it is accepted. A refusal is a [RefusedError].
//
// If the same transfer has been sent before under its ID, even by another process, this gives its first outcome.
func (c *Client) Pay(ctx context.Context, transfer *api.Transfer) (Receipt, error) {
	ctx, cancel := c.route.withDeadline(ctx)
	defer cancel()
	receipts, err := c.Submit(ctx, transfer)
	if err != nil {
		return Receipt{}, err
	}
	receipt := receipts[0]
	refusal := &RefusedError{Position: receipt.Position, Outcome: receipt.Outcome}
	switch receipt.Outcome {
	case api.Outcome_OUTCOME_ACCEPTED:
		return receipt, nil
	case api.Outcome_OUTCOME_DUPLICATE_ID:
		return Receipt{}, failure(ErrIDConflict, "%s", transfer.Id)
	case api.Outcome_OUTCOME_TOO_OLD:
		return Receipt{}, failure(ErrTooOld, "%s", transfer.Id)
	case api.Outcome_OUTCOME_TOO_MANY_UNDATED_IDS:
		return Receipt{}, failure(ErrPrecondition, "the limit of undated IDs is reached: ask the operator for room, and send the same ID again")
	case api.Outcome_OUTCOME_ID_UNVERIFIABLE:
		return Receipt{}, failure(ErrPrecondition, "the ID may have been paid before: look it up, or send the payment in its first chain and named by its first date")
	case api.Outcome_OUTCOME_HOLD_NOT_OPEN:
		// The refusal is final, so it is reported even if its cause cannot be read in time.
		refusal.WhyNotOpen, _ = c.WhyNotOpen(ctx, transfer, receipt.Position)
	}
	if _, isKnown := api.Outcome_name[int32(receipt.Outcome)]; !isKnown {
		return Receipt{}, failure(ErrPrecondition, "outcome %d is newer than this client, and may not be final: keep the ID", receipt.Outcome)
	}
	isClosed := refusal.WhyNotOpen != "" && refusal.WhyNotOpen != NeverPlaced
	refusal.HoldMayBeOpen = transfer.Kind == api.TransferKind_TRANSFER_KIND_POST && !isClosed
	return Receipt{}, refusal
}

// Submit makes from 1 to 10,000 transfers, in order. Each is accepted or refused by itself, unless they are linked, so
// check each receipt. One that has been sent before under its ID gets its first receipt.
func (c *Client) Submit(ctx context.Context, transfers ...*api.Transfer) ([]Receipt, error) {
	if err := checkDates(transfers); err != nil {
		return nil, err
	}
	return c.write(ctx, api.LedgerService_CreateTransfers_FullMethodName, &api.CreateTransfersRequest{
		ClientId: c.id, RequestNumber: c.requests.Add(1), Transfers: transfers, LongReferences: true, Incarnation: c.incarnation,
	})
}

// CreateAccounts opens from 1 to 10,000 accounts. Check each receipt.
func (c *Client) CreateAccounts(ctx context.Context, accounts ...*api.Account) ([]Receipt, error) {
	return c.write(ctx, api.LedgerService_CreateAccounts_FullMethodName, &api.CreateAccountsRequest{
		ClientId: c.id, RequestNumber: c.requests.Add(1), Accounts: accounts,
	})
}

// ApplyControls applies from 1 to 10,000 controls together. Check each receipt. A bank may send only SetReceiving, and
// a SetLimit of its own LIMIT_RECONCILED.
func (c *Client) ApplyControls(ctx context.Context, controls ...*api.Control) ([]Receipt, error) {
	return c.write(ctx, api.LedgerService_ApplyControls_FullMethodName, &api.ApplyControlsRequest{
		ClientId: c.id, RequestNumber: c.requests.Add(1), Controls: controls,
	})
}

// Propose logs a request's items, which do not run until another operator approves them. The client numbers the request.
// The first receipt's position names the proposal.
func (c *Client) Propose(ctx context.Context, items *api.ProposeRequest) ([]Receipt, error) {
	if err := checkDates(items.GetTransfers()); err != nil {
		return nil, err
	}
	return c.write(ctx, api.LedgerService_Propose_FullMethodName, &api.ProposeRequest{
		ClientId: c.id, RequestNumber: c.requests.Add(1),
		Accounts: items.GetAccounts(), Transfers: items.GetTransfers(), Controls: items.GetControls(),
	})
}

// Approve runs another operator's proposal, as ListProposals gave it, and returns its items' receipts. As with
// [Client.Submit], a transfer that has run before gets its first receipt.
func (c *Client) Approve(ctx context.Context, proposal *api.Proposal) ([]Receipt, error) {
	return c.write(ctx, api.LedgerService_Approve_FullMethodName, &api.ApproveRequest{
		ClientId: c.id, RequestNumber: c.requests.Add(1), Position: proposal.GetPosition(), Time: proposal.GetTime(),
	}, itemCount{count: int(proposal.GetCount())})
}

// Resolve sends the identical request again. If it ran, this returns its original answer, and if not, it runs now.
// A refusal is a receipt and not an error, so check each receipt. If a restore's fence stops the write, call this on a
// client from [Client.InIncarnation].
func (c *Client) Resolve(ctx context.Context, unknown *UnknownError) ([]Receipt, error) {
	request := proto.Clone(unknown.request)
	if transfers, ok := request.(*api.CreateTransfersRequest); ok && c.incarnation != nil {
		transfers.Incarnation = c.incarnation
	}
	receipts, err := c.write(ctx, unknown.method, request, unknown.options...)
	if _, isUnknown := errors.AsType[*UnknownError](err); err == nil || isUnknown || isInvalidEverywhere(err) {
		return receipts, err
	}
	// This attempt did not run, but the first still may have.
	return nil, &UnknownError{unknown.method, unknown.request, unknown.options, fmt.Errorf("while resolving it: %w", err)}
}

func (c *Client) write(ctx context.Context, method string, request proto.Message, options ...grpc.CallOption) ([]Receipt, error) {
	answer := &api.WriteResponse{}
	if err := c.route.Invoke(ctx, method, request, answer, options...); err != nil {
		return nil, err
	}
	return receiptsOf(answer), nil
}
