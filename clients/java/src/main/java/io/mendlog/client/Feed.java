package io.mendlog.client;

import io.grpc.CallOptions;
import io.grpc.ClientCall;
import io.grpc.Metadata;
import io.grpc.Status;
import io.mendlog.v1.LedgerServiceGrpc;
import io.mendlog.v1.ReadLogRequest;
import io.mendlog.v1.ReadLogResponse;
import java.time.Instant;
import java.util.Iterator;
import java.util.List;
import java.util.NoSuchElementException;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;

/**
 * The committed entries after a cursor, each once and in order, whichever replicas fail meanwhile.
 * A bank's feed has the entries that name its accounts, and the operator's is the whole log.
 *
 * <pre>{@code
 * try (Feed feed = client.feed(Feed.Query.after(storedCursor).follow())) {
 *   for (Feed.Page page : feed) {
 *     page.entries().forEach(this::handle);
 *     store(page.cursor());
 *   }
 * }
 * }</pre>
 *
 * <p>Reading blocks, and goes at your own pace: the next page is fetched only when you have taken
 * the last. One thread at a time may read a feed, and any thread may close it.
 */
public final class Feed implements Iterable<Feed.Page>, AutoCloseable {
  /**
   * A place in the log from which a feed can resume. Store both fields.
   *
   * @param position every entry of the feed up to this position has been given
   * @param incarnation the history that the position belongs to; it is 0 until the ledger is
   *     restored
   */
  public record Cursor(long position, long incarnation) {
    /** The start of the log. */
    public static final Cursor START = new Cursor(0, 0);
  }

  /**
   * Some consecutive entries of a feed. There may be none, if the log has only advanced past other
   * banks' entries.
   *
   * @param entries the entries, in order, including refusals
   * @param cursor where to resume once they have been handled
   */
  public record Page(List<Entry> entries, Cursor cursor) {
    /** Copies the list. */
    public Page {
      entries = List.copyOf(entries);
    }
  }

  /** Which entries to read, for {@link Client#feed}. */
  public static final class Query {
    private final ReadLogRequest request;

    private Query(ReadLogRequest.Builder request) {
      this.request = request.build();
    }

    /** The caller's own feed, from after a cursor to the present end of the log. */
    public static Query after(Cursor cursor) {
      return new Query(
          ReadLogRequest.newBuilder()
              .setAfterPosition(cursor.position)
              .setIncarnation(cursor.incarnation));
    }

    /** Only entries that were logged at or after this time. */
    public Query since(Instant time) {
      return new Query(request.toBuilder().setSince(Wire.nanos(time)));
    }

    /**
     * Only entries that were logged at or before this time. It cannot be combined with {@link
     * #follow}.
     */
    public Query until(Instant time) {
      return new Query(request.toBuilder().setUntil(Wire.nanos(time)));
    }

    /**
     * Goes no further than this position, such as a cycle's last. It cannot be combined with {@link
     * #follow}.
     */
    public Query through(long position) {
      Validation.require(position != 0, "positions start at 1");
      return new Query(request.toBuilder().setLastPosition(position));
    }

    /** Waits for new entries at the end of the log. */
    public Query follow() {
      return new Query(request.toBuilder().setFollow(true));
    }

    /**
     * Reads one bank's feed, exactly as that bank sees it. Only the operator may name a bank other
     * than itself.
     */
    public Query ofBank(int bank) {
      Validation.require(bank != 0, "banks are numbered from 1");
      return new Query(request.toBuilder().setBank(bank));
    }
  }

  /**
   * What a reader can be woken by: a {@code ReadLogResponse}, a {@link Failure}, or one of these.
   */
  private enum Signal {
    ENDED,
    HEALTHY
  }

  /**
   * One stream from one replica. It has its own queue, so that nothing from an abandoned stream is
   * ever read.
   */
  private static final class Subscription extends ClientCall.Listener<ReadLogResponse> {
    final Link link;
    final ClientCall<ReadLogRequest, ReadLogResponse> call;
    final BlockingQueue<Object> events = new LinkedBlockingQueue<>();

    Subscription(Link link, ReadLogRequest request) {
      this.link = link;
      call = link.newCall(LedgerServiceGrpc.getReadLogMethod(), CallOptions.DEFAULT);
      Link.start(call, request, this);
    }

    @Override
    public void onMessage(ReadLogResponse message) {
      events.add(message);
    }

    @Override
    public void onClose(Status status, Metadata trailers) {
      events.add(status.isOk() ? Signal.ENDED : Failure.of(status));
    }
  }

  private final Route route;
  private final long deadline;
  private final ReadLogRequest request;
  private volatile Cursor cursor;
  private volatile boolean hasEnded;
  private Subscription subscription;
  private boolean isCompact = true;

  Feed(Route route, long deadline, Query query) {
    this.route = route;
    this.deadline = deadline;
    request = query.request;
    cursor = new Cursor(request.getAfterPosition(), request.getIncarnation());
  }

  /** The cursor of the last page that was returned. */
  public Cursor cursor() {
    return cursor;
  }

  /**
   * Waits for the next page, for as long as a healthy cluster has nothing new. After an exception,
   * you may call this again, and no entry is lost.
   *
   * @return the page, or empty at the end of the feed or once it is closed
   * @throws MendlogException {@code Unavailable} once no replica has been healthy for the client's
   *     deadline, or a feed that does not follow has been refused for that long, or {@code
   *     StaleCursor} if a restore has given up entries that were read
   * @throws InterruptedException if the thread is interrupted
   */
  public Optional<Page> next() throws InterruptedException {
    var retries = new Retries(route, 0);
    long due = System.nanoTime() + deadline;
    Long firstFailure = null;
    for (Subscription stream = subscribe(); stream != null; stream = subscribe()) {
      Object event = nextEvent(stream, retries, due);
      if (hasEnded) {
        break;
      } else if (event instanceof ReadLogResponse message) {
        return Optional.of(take(stream, message));
      } else if (event == Signal.HEALTHY) {
        retries = new Retries(route, 0);
        due = System.nanoTime() + deadline;
      } else if (event == Signal.ENDED && !request.getFollow()) {
        close();
      } else {
        unsubscribe();
        Failure failure =
            event instanceof Failure given
                ? given
                : Failure.of(Status.UNAVAILABLE.withDescription("it ended the feed"));
        if (failure.status().getCode() == Status.Code.INVALID_ARGUMENT && stopBeingCompact()) {
          continue;
        }
        if (failure.status().getCode() == Status.Code.FAILED_PRECONDITION) {
          throw new MendlogException.StaleCursor(failure.describe());
        }
        // A healthy replica can refuse the feed slowly, as when its archive hangs. Only a feed that
        // follows the log has a reason to wait on that replica's health alone.
        if (!request.getFollow()) {
          firstFailure = firstFailure == null ? System.nanoTime() : firstFailure;
          due += Math.min(0, firstFailure + deadline - due);
        }
        TimeUnit.NANOSECONDS.sleep(
            Math.min(retries.after(failure, stream.link), due - System.nanoTime()));
        if (System.nanoTime() - due >= 0) {
          throw new MendlogException.Unavailable(retries.cause());
        }
      }
    }
    return Optional.empty();
  }

  /**
   * An idle log and a frozen replica are both silent, so a silent replica is probed with a
   * linearizable read.
   */
  private Object nextEvent(Subscription stream, Retries retries, long due)
      throws InterruptedException {
    Object event =
        stream.events.poll(Math.min(Config.FEED_QUIET, deadline / 2), TimeUnit.NANOSECONDS);
    if (event != null) {
      return event;
    }
    long timeout = Math.min(Config.FEED_QUIET + retries.timeout(), due - System.nanoTime());
    CompletableFuture<?> probe = stream.link.probe(timeout);
    probe.whenComplete(
        (ignored, error) -> {
          if (!probe.isCancelled()) {
            stream.events.add(error == null ? Signal.HEALTHY : Failure.of(error));
          }
        });
    try {
      return stream.events.take();
    } finally {
      probe.cancel(false);
    }
  }

  private Page take(Subscription stream, ReadLogResponse message) {
    List<Entry> entries = Wire.map(Compact.entries(message), Wire::decode);
    long last = entries.isEmpty() ? cursor.position : entries.get(entries.size() - 1).position();
    cursor = new Cursor(Math.max(last, message.getThroughPosition()), message.getIncarnation());
    stream.call.request(1);
    return new Page(entries, cursor);
  }

  /** The open stream, or a new one from the cursor. Null if the feed has ended. */
  private synchronized Subscription subscribe() {
    if (subscription == null && !hasEnded) {
      var resumed =
          request.toBuilder().setAfterPosition(cursor.position).setIncarnation(cursor.incarnation);
      subscription = new Subscription(route.link(), resumed.setCompact(isCompact).build());
    }
    return subscription;
  }

  /** Release 0.5 refuses a call with {@code compact}. Returns whether the feed was setting it. */
  private synchronized boolean stopBeingCompact() {
    boolean wasCompact = isCompact;
    isCompact = false;
    return wasCompact;
  }

  private synchronized void unsubscribe() {
    if (subscription != null) {
      subscription.call.cancel("no longer needed", null);
      subscription = null;
    }
  }

  /**
   * The remaining pages, as {@link #next} gives them. If the thread is interrupted, the iterator
   * throws {@link CancellationException}, so that an interrupted read is not mistaken for a
   * complete one.
   */
  @Override
  public Iterator<Page> iterator() {
    return new Iterator<>() {
      private Optional<Page> ahead = Optional.empty();

      @Override
      public boolean hasNext() {
        try {
          ahead = ahead.isPresent() ? ahead : Feed.this.next();
        } catch (InterruptedException interrupted) {
          Thread.currentThread().interrupt();
          throw new CancellationException("interrupted while reading a feed");
        }
        return ahead.isPresent();
      }

      @Override
      public Page next() {
        if (!hasNext()) {
          throw new NoSuchElementException();
        }
        Page page = ahead.orElseThrow();
        ahead = Optional.empty();
        return page;
      }
    };
  }

  /** Ends the feed. A thread that is waiting in {@link #next} gets an empty result. */
  @Override
  public void close() {
    hasEnded = true;
    unsubscribe();
  }
}
