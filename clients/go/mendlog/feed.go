package mendlog

import (
	"context"
	"errors"
	"io"
	"iter"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	api "mendlog.example/mendlog.git/clients/go/mendlogv1"
)

// A feed that is silent for this long is checked with a read, since an idle log and a frozen replica look the same.
const quietFeed = 500 * time.Millisecond

// Feed gives each committed entry after the request's position, once and in order, whichever replicas fail meanwhile.
// An error is the last item. With Follow it waits for new entries, and gives [ErrUnavailable] once no replica has been
// healthy for the client's deadline, or when the context ends.
//
// Once you have handled a page's entries, store its ThroughPosition and Incarnation, and give them as AfterPosition and
// Incarnation when you start again. A page may have no entries.
//
// The feed goes on across a restore that kept all that you have read. Otherwise it gives [ErrStaleCursor]. Call
// GetIncarnation then, undo what you handled after its LastKeptPosition, and start again from there.
func (c *Client) Feed(ctx context.Context, request *api.ReadLogRequest) iter.Seq2[*api.ReadLogResponse, error] {
	return func(yield func(*api.ReadLogResponse, error) bool) {
		f := feed{route: c.route, cursor: &api.ReadLogRequest{}, yield: yield}
		proto.Merge(f.cursor, request)
		err := checkTimes(f.cursor.GetSince(), f.cursor.GetUntil())
		if err == nil {
			err = f.run(ctx)
		}
		if err != nil {
			yield(nil, err)
		}
	}
}

type feed struct {
	route   *route
	cursor  *api.ReadLogRequest
	yield   func(*api.ReadLogResponse, error) bool
	retries retries
	// wasHealthy says that the present stream has given a page or, if it follows the log, has passed a check.
	wasHealthy atomic.Bool
}

func (f *feed) run(ctx context.Context) error {
	f.retries = retries{route: f.route}
	due := time.Now().Add(f.route.deadline)
	for {
		link := f.retries.link()
		err := f.retries.connect(ctx, link, min(f.retries.patience(), time.Until(due)))
		if err == nil {
			err = f.read(ctx, link)
		}
		if err == nil {
			return nil
		}
		if status.Code(err) == codes.FailedPrecondition {
			return failure(ErrStaleCursor, "%s", status.Convert(err).Message())
		}
		if f.wasHealthy.Swap(false) {
			f.retries = retries{route: f.route, moves: f.retries.moves}
			due = time.Now().Add(f.route.deadline)
		}
		untilDue, cancel := context.WithDeadline(ctx, due)
		err = f.retries.failed(untilDue, link, err)
		cancel()
		if err != nil {
			return err
		}
	}
}

// read passes on one replica's pages, and moves the cursor. It returns nil if the feed is over.
func (f *feed) read(ctx context.Context, link *link) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	ledger := api.NewLedgerServiceClient(link.conn)
	patience, follows := quietFeed+f.retries.patience(), f.cursor.Follow
	// Only a replica that is up to date, and can reach a quorum, answers a read.
	isCurrent := func() bool {
		ctx, cancel := context.WithTimeout(ctx, patience)
		defer cancel()
		_, err := ledger.GetIncarnation(ctx, &api.GetIncarnationRequest{})
		if err == nil && follows {
			f.wasHealthy.Store(true)
		}
		return err == nil
	}
	period := min(quietFeed, f.route.deadline/2)

	stop := watch(period, isCurrent, cancel)
	stream, err := ledger.ReadLog(ctx, f.cursor)
	stop()
	for err == nil {
		var page *api.ReadLogResponse
		stop := watch(period, isCurrent, cancel)
		page, err = stream.Recv()
		stop()
		if err == nil {
			f.wasHealthy.Store(true)
			if isLast := f.advance(page); !f.yield(page, nil) || isLast {
				return nil
			}
		}
	}
	switch {
	case errors.Is(err, io.EOF) && follows:
		return status.Error(codes.Unavailable, "it ended the feed")
	case errors.Is(err, io.EOF):
		return nil
	case ctx.Err() != nil:
		return errSilent
	}
	return err
}

// advance moves the cursor past a page, and says whether that page reaches the request's limit.
func (f *feed) advance(page *api.ReadLogResponse) bool {
	// gRPC may still be reading the request that it was given.
	f.cursor = proto.CloneOf(f.cursor)
	f.cursor.AfterPosition = max(f.cursor.AfterPosition, page.ThroughPosition)
	f.cursor.Incarnation = page.Incarnation
	if f.cursor.Limit == 0 {
		return false
	}
	f.cursor.Limit -= min(f.cursor.Limit, uint64(len(page.Entries)))
	return f.cursor.Limit == 0
}
