package io.mendlog.client;

import com.google.protobuf.Message;
import io.mendlog.v1.GetStatusRequest;
import io.mendlog.v1.ReplicaServiceGrpc;
import io.mendlog.v1.WriteResponse;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.EnumMap;
import java.util.IdentityHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledFuture;

/**
 * Numbers a client's writes, merges concurrent payments into requests, and keeps a bounded window
 * of those in flight. It is confined to the client's thread.
 *
 * <p>A write waits in the queue until the window has room and a replica has answered a status call.
 * It is then put in a request and sent at once. So a write whose deadline passes in the queue
 * certainly did not run, and one whose deadline passes later has an unknown outcome.
 */
final class Batcher {
  private final Route route;
  private final int maxInFlight;
  private final int maxQueued;
  private final Numbering numbering;
  private final Deque<Write> queue = new ArrayDeque<>();
  private final Map<Request, Batch> inFlight = new IdentityHashMap<>();
  private int queuedItems;
  private int itemsInFlight;

  /**
   * How many requests may be in flight now. It is halved on overload, and grows by one with each
   * answer.
   */
  private int window;

  /** The call that is looking for a replica that answers, or null. */
  private Call<?, ?> connecting;

  private boolean isPumpScheduled;

  /** Why the last request or connection that was given up got no answer. */
  private String lastCause = "no replica answered";

  /** Set once the client is closing. It completes when no write is left. */
  private CompletableFuture<Void> drained;

  /** One call of the application's: some items, and the future of their receipts. */
  static final class Write {
    final CompletableFuture<List<Receipt>> receipts = new CompletableFuture<>();
    private final List<? extends Message> items;
    private final int count;
    private final long size;
    private final long deadline;
    private final long due;

    /** Whether it may share a request. */
    private boolean mayMerge;

    /**
     * The request that has its items, and where they start in that. The batch is null while the
     * write is queued.
     */
    private Batch batch;

    private int offset;

    /** The incarnation that its transfers name. */
    private OptionalLong incarnation = OptionalLong.empty();

    Write(List<? extends Message> items, long deadline, OptionalLong incarnation) {
      this(items, items.size(), deadline);
      this.incarnation = incarnation;
      mayMerge = items.get(0) instanceof io.mendlog.v1.Transfer;
    }

    /** A write whose items are in an earlier request. */
    Write(MendlogException.OutcomeUnknown unknown, long deadline) {
      this(List.of(), unknown.count, deadline);
      offset = unknown.offset;
    }

    /** A write that shares no request, and gets {@code count} receipts. */
    Write(List<? extends Message> items, int count, long deadline) {
      this.items = items;
      this.count = count;
      size = Request.size(items);
      this.deadline = deadline;
      due = System.nanoTime() + deadline;
    }

    private boolean isResolving() {
      return items.isEmpty();
    }

    private void failUnknown(String cause) {
      batch.mayBeResent = true;
      receipts.completeExceptionally(
          new MendlogException.OutcomeUnknown(batch.request, offset, count, cause));
    }
  }

  /** A request in flight, and the writes that are waiting for it. */
  private static final class Batch {
    final Request request;
    final Set<Write> waiting = new LinkedHashSet<>();

    Call<?, ?> call;

    /**
     * Whether a write has left with an unknown outcome. Its caller may resend the whole request, so
     * no other write can be told that it did not run.
     */
    boolean mayBeResent;

    Batch(Request request) {
      this.request = request;
    }
  }

  /** A client's ID and its last request number, which its batchers share. */
  private static final class Numbering {
    final String clientId = UUID.randomUUID().toString();
    long last;
  }

  private Batcher(Route route, int maxInFlight, int maxQueued, Numbering numbering) {
    this.numbering = numbering;
    this.route = route;
    this.maxInFlight = maxInFlight;
    this.maxQueued = maxQueued;
    window = maxInFlight;
  }

  /** A new client's batchers, each with a queue and a window of its own. */
  static Map<Lane, Batcher> perLane(Route route, int maxInFlight, int maxQueued) {
    var numbering = new Numbering();
    Map<Lane, Batcher> batchers = new EnumMap<>(Lane.class);
    for (Lane lane : Lane.values()) {
      batchers.put(lane, new Batcher(route, maxInFlight, maxQueued, numbering));
    }
    return batchers;
  }

  void submit(Write write) {
    if (write.size > Request.MAX_SIZE) {
      write.receipts.completeExceptionally(
          new MendlogException.Invalid(
              "one call's transfers may have 1,600,000 bytes, at 125 each plus references and"
                  + " attachments"));
      return;
    }
    if (drained != null) {
      write.receipts.completeExceptionally(Retries.closed());
      return;
    }
    if (write.mayMerge && queuedItems > 0 && queuedItems + write.count > maxQueued) {
      write.receipts.completeExceptionally(
          new MendlogException.Unavailable(
              queuedItems + " transfers are already waiting to be sent"));
      return;
    }
    enqueue(write);
    watch(write);
    schedulePump();
  }

  /** Sends an earlier request again. The writes that shared it also share the new attempt. */
  void resolve(Write write, Request request) {
    Batch batch = inFlight.get(request);
    boolean isNew = batch == null;
    write.batch = isNew ? new Batch(request) : batch;
    if (drained != null) {
      write.failUnknown("the client is closed");
      return;
    }
    write.batch.waiting.add(write);
    watch(write);
    if (isNew) {
      send(write.batch, route.link());
    }
  }

  /** Refuses new writes. The future completes when all the earlier ones have ended. */
  CompletableFuture<Void> drain() {
    if (drained == null) {
      drained = new CompletableFuture<>();
      schedulePump();
    }
    return drained;
  }

  private void enqueue(Write write) {
    queuedItems += write.count;
    // An urgent control, such as a freeze, should not wait behind a backlog of payments.
    if (write.mayMerge) {
      queue.addLast(write);
    } else {
      queue.addFirst(write);
    }
  }

  /** Ends a write at its deadline, and releases what it held however it ends. */
  private void watch(Write write) {
    ScheduledFuture<?> timer = route.after(write.due - System.nanoTime(), () -> expire(write));
    write.receipts.whenComplete(
        (ignored, error) -> {
          timer.cancel(false);
          Batch batch = write.batch;
          if (batch == null) {
            queuedItems -= write.count;
          } else if (batch.waiting.remove(write) && batch.waiting.isEmpty()) {
            retire(batch);
          }
          schedulePump();
        });
  }

  private void expire(Write write) {
    if (write.batch != null) {
      write.failUnknown(write.batch.call.cause());
    } else {
      write.receipts.completeExceptionally(new MendlogException.Unavailable(whyQueued()));
    }
  }

  private String whyQueued() {
    if (connecting != null) {
      return connecting.hasFailed() ? connecting.cause() : lastCause;
    }
    return "it was still waiting behind earlier requests";
  }

  private void retire(Batch batch) {
    inFlight.remove(batch.request);
    itemsInFlight -= batch.request.load();
    if (batch.call.answer.cancel(false)) {
      lastCause = batch.call.cause();
    }
  }

  /**
   * Pumps after the tasks that are already waiting for the client's thread, so that their payments
   * are merged.
   */
  private void schedulePump() {
    if (!isPumpScheduled) {
      isPumpScheduled = true;
      route.loop.execute(
          () -> {
            try {
              pump();
            } finally {
              isPumpScheduled = false;
            }
          });
    }
  }

  private void pump() {
    while (hasSendable()
        && inFlight.size() < window
        && itemsInFlight < Config.MAX_ITEMS_IN_FLIGHT) {
      Link link = route.link();
      if (!link.isOpen()) {
        connect(link);
        return;
      }
      send(nextBatch(), link);
    }
    if (queue.isEmpty() && connecting != null) {
      connecting.answer.cancel(false);
    }
    if (drained != null && queue.isEmpty() && inFlight.isEmpty()) {
      drained.complete(null);
    }
  }

  /**
   * Drops the writes at the head of the queue that have ended, or whose answer could not arrive in
   * time. To fail those now as not sent is better than to run them and leave their outcome unknown.
   * Returns whether any write is left.
   */
  private boolean hasSendable() {
    while (!queue.isEmpty()) {
      Write head = queue.peek();
      long left = head.due - System.nanoTime();
      if (!head.receipts.isDone()) {
        if (left > Math.min(head.deadline / 2, 2 * route.latency())) {
          return true;
        }
        expire(head);
      }
      queue.remove();
    }
    return false;
  }

  private void connect(Link link) {
    if (connecting != null) {
      return;
    }
    var call =
        new Call<>(
            route,
            ReplicaServiceGrpc.getGetStatusMethod(),
            GetStatusRequest.getDefaultInstance(),
            0);
    connecting = call;
    call.answer.whenComplete(
        (ignored, error) -> {
          connecting = null;
          if (error instanceof MendlogException) {
            queue.forEach(write -> write.receipts.completeExceptionally(error));
          }
          schedulePump();
        });
    call.start(link);
  }

  /**
   * Takes the write at the head of the queue, and as many of those behind it as fit in one request.
   */
  private Batch nextBatch() {
    List<Message> items = new ArrayList<>();
    List<Write> writes = new ArrayList<>();
    long size = 0;
    Write write;
    do {
      write = queue.remove();
      write.offset = items.size();
      items.addAll(write.items);
      size += write.size;
      writes.add(write);
    } while (write.mayMerge
        && hasSendable()
        && queue.peek().mayMerge
        && queue.peek().incarnation.equals(write.incarnation)
        && items.size() + queue.peek().count <= Config.MAX_ITEMS
        && size + queue.peek().size <= Request.MAX_SIZE);

    numbering.last++;
    int count = write.offset + write.count;
    var batch =
        new Batch(Request.of(numbering.clientId, numbering.last, items, count, write.incarnation));
    batch.waiting.addAll(writes);
    writes.forEach(member -> member.batch = batch);
    queuedItems -= count;
    return batch;
  }

  private void send(Batch batch, Link link) {
    inFlight.put(batch.request, batch);
    itemsInFlight += batch.request.load();
    Call<?, WriteResponse> call =
        batch.request.newCall(route).asWrite(() -> window = Math.max(1, window / 2));
    batch.call = call.until(answer -> isWhole(batch, answer));
    call.answer.whenComplete(
        (answer, error) -> {
          if (error == null) {
            window = Math.min(maxInFlight, window + 1);
            finish(batch, answer);
          } else if (error instanceof MendlogException failure) {
            rejected(batch, failure, call.mayHaveRun() || batch.mayBeResent);
          }
        });
    call.start(link);
  }

  private void rejected(Batch batch, MendlogException error, boolean mayHaveRun) {
    boolean isInvalid = error instanceof MendlogException.Invalid;
    // A request that every replica calls invalid cannot have run at an earlier attempt either.
    boolean isInvalidEverywhere = isInvalid && !Failure.isFromOlderRelease(error.getMessage());
    boolean mayBeOnesFault = isInvalid || error instanceof MendlogException.Precondition;
    for (Write write : List.copyOf(batch.waiting)) {
      if (!isInvalidEverywhere && (write.isResolving() || mayHaveRun)) {
        // Permission, for example, may have been withdrawn after an attempt that ran.
        write.failUnknown(error.getMessage());
      } else if (mayBeOnesFault && !write.isResolving() && write.count < batch.request.items()) {
        // One transfer can break a rule that this client lacks, or need a higher level. Send each
        // write alone, so that only that one fails.
        batch.waiting.remove(write);
        write.batch = null;
        write.mayMerge = false;
        enqueue(write);
        if (batch.waiting.isEmpty()) {
          retire(batch);
          schedulePump();
        }
      } else {
        write.receipts.completeExceptionally(error);
      }
    }
  }

  /**
   * Whether an answer has the true outcomes of every waiting write. If not, the others are finished,
   * and the request goes to another replica.
   */
  private static boolean isWhole(Batch batch, WriteResponse response) {
    // An answer to another request ends the call, as an unknown outcome.
    if (!batch.request.isAnsweredBy(response)) {
      return true;
    }
    var answer = new Answer(batch.request, response);
    if (batch.waiting.stream().allMatch(it -> answer.receipts(it.offset, it.count).isPresent())) {
      return true;
    }
    finish(batch, response);
    return false;
  }

  /** Gives their receipts to the waiting writes whose true outcomes are known. */
  private static void finish(Batch batch, WriteResponse response) {
    if (!batch.request.isAnsweredBy(response)) {
      failUnknown(batch, "the replica's answer is not that of this request");
      return;
    }
    var answer = new Answer(batch.request, response);
    for (Write write : List.copyOf(batch.waiting)) {
      answer.receipts(write.offset, write.count).ifPresent(receipts -> finish(write, receipts));
    }
  }

  private static void finish(Write write, List<Receipt> receipts) {
    if (receipts.stream().anyMatch(receipt -> receipt.outcome() == Outcome.UNRECOGNIZED)) {
      // It cannot be reported as a refusal: a new outcome might not mean that no money has moved.
      write.failUnknown("the ledger gave an outcome that is newer than this client");
    } else {
      write.receipts.complete(receipts);
    }
  }

  private static void failUnknown(Batch batch, String cause) {
    List.copyOf(batch.waiting).forEach(write -> write.failUnknown(cause));
  }
}
