package io.mendlog.client;

import io.grpc.CallOptions;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledFuture;
import java.util.function.Predicate;

/**
 * Sends one request, unchanged, to one replica after another until it is answered. It has no
 * deadline of its own: its owner completes or cancels {@link #answer} to end it. It is confined to
 * the client's thread.
 *
 * <p>An attempt that has timed out is left running while the next replica is tried, and the first
 * answer wins. A write that is merely slow is hedged: see {@link HedgeBudget}.
 */
final class Call<Q, A> {
  /** A hedge wins if its answer leads by the attempt timeout divided by this. */
  private static final int HEDGE_LEAD_DIVISOR = 4;

  /** A link is slow to open after the attempt timeout divided by this. */
  private static final int SLOW_OPEN_DIVISOR = 4;

  /**
   * Completes on the client's thread, with the answer or with a {@link MendlogException} that is
   * not worth retrying.
   */
  final CompletableFuture<A> answer = new CompletableFuture<>();

  private final Route route;
  private final MethodDescriptor<Q, A> method;
  private final Q request;
  private final Retries retries;
  private final Map<String, CompletableFuture<A>> running = new HashMap<>();
  private boolean isWrite;
  private boolean isProof;
  private Runnable onOverload = () -> {};
  private Predicate<A> isWhole = message -> true;

  /** The attempt that the call is waiting for, or null during a pause. */
  private Attempt current;

  private ScheduledFuture<?> timer;
  private ScheduledFuture<?> hedgeTimer;

  /** How many attempts were sent, and are not known to have done nothing. */
  private int doubtful;

  private record Attempt(Link link, long began, long timeout) {}

  Call(Route route, MethodDescriptor<Q, A> method, Q request, int items) {
    this.route = route;
    this.method = method;
    this.request = request;
    retries = new Retries(route, items);
    answer.whenComplete((ignored, error) -> stop());
  }

  /**
   * Marks the call as a write, which is given longer at a healthy replica, and reports each refusal
   * for overload.
   */
  Call<Q, A> asWrite(Runnable onOverload) {
    isWrite = true;
    this.onOverload = onOverload;
    return this;
  }

  /** Treats a write's answer as none, unless it explains the repeats that {@code isWhole} needs. */
  Call<Q, A> until(Predicate<A> isWhole) {
    this.isWhole = isWhole;
    return this;
  }

  /** Marks the call as a read that may wait for the replicas to sign a checkpoint. */
  Call<Q, A> asProof() {
    isProof = true;
    return this;
  }

  boolean mayHaveRun() {
    return doubtful > 0;
  }

  boolean hasFailed() {
    return retries.hasFailed();
  }

  String cause() {
    return retries.cause();
  }

  /**
   * Makes the first attempt. If {@code link} is open, the request has been sent when this returns.
   */
  void start(Link link) {
    long timeout = retries.timeout() + (isProof ? Config.SIGNING_WAIT : 0);
    var attempt = new Attempt(link, System.nanoTime(), timeout);
    current = attempt;
    timer = route.after(attempt.timeout / 2, () -> halfWay(attempt));
    if (link.isOpen()) {
      send(attempt);
      return;
    }
    if (retries.hasMetSilence()) {
      route.after(route.attemptTimeout / SLOW_OPEN_DIVISOR, () -> tryNextToo(attempt));
    }
    link.open()
        .whenCompleteAsync(
            (ignored, error) -> {
              if (error != null) {
                failed(attempt, Failure.of(error));
              } else if (current == attempt) {
                send(attempt);
              }
            },
            route.loop);
  }

  /**
   * Replicas tend to fail a site at a time. So one that is slow to open counts as silent if the
   * next answers first.
   */
  private void tryNextToo(Attempt attempt) {
    if (current != attempt || attempt.link.isOpen()) {
      return;
    }
    Runnable overtaken =
        () -> {
          if (!attempt.link.isOpen()) {
            failed(attempt, Failure.SILENT);
          }
        };
    route
        .linkAfter(attempt.link)
        .ifPresent(next -> next.open().thenRunAsync(overtaken, route.loop));
  }

  private CompletableFuture<A> sendTo(Link link) {
    // A replica needs only one copy of the request.
    CompletableFuture<A> older = running.remove(link.address);
    if (older != null) {
      older.cancel(false);
    }
    doubtful++;
    CompletableFuture<A> sent = link.call(method, request, CallOptions.DEFAULT);
    running.put(link.address, sent);
    return sent;
  }

  /** Sends a copy to {@code rival}. If that fails, the attempt goes on as if it had not been. */
  private void hedge(Attempt attempt, Link rival) {
    long lead = route.attemptTimeout / HEDGE_LEAD_DIVISOR;
    attempt
        .link
        .isServing(Config.MAX_QUEUED)
        // During a change of primary, every replica is slow.
        .thenCompose(isServing -> isServing ? rival.open() : new CompletableFuture<>())
        .thenComposeAsync(
            ignored -> current == attempt ? sendTo(rival) : new CompletableFuture<A>(), route.loop)
        .thenAccept(message -> route.after(lead, () -> overtake(attempt, rival, message)));
  }

  private void overtake(Attempt attempt, Link rival, A message) {
    if (!isWhole.test(message)) {
      return;
    }
    if (current == attempt) {
      route.prefer(rival, attempt.link);
    }
    answer.complete(message);
  }

  private void send(Attempt attempt) {
    long sentAt = System.nanoTime();
    CompletableFuture<A> sent = sendTo(attempt.link);
    if (isWrite) {
      hedgeTimer =
          route.after(
              retries.leastTimeout,
              () -> route.chooseRival(attempt.link).ifPresent(rival -> hedge(attempt, rival)));
    }
    sent.whenCompleteAsync(
        (message, error) -> {
          if (error == null && !isWhole.test(message)) {
            failed(attempt, Failure.of(Status.UNAVAILABLE.withDescription(Answer.UNEXPLAINED)));
            return;
          }
          if (error == null) {
            // The wait for signatures must not lengthen other calls' timeouts.
            if (!isProof) {
              route.recordLatency(System.nanoTime() - sentAt);
            }
            answer.complete(message);
            return;
          }
          Failure failure = Failure.of(error);
          if (failure.provesNothingRan()) {
            doubtful--;
          }
          failed(attempt, failure);
        },
        route.loop);
  }

  /** Gives the attempt the second half of its timeout. */
  private void halfWay(Attempt attempt) {
    long half = attempt.timeout / 2;
    long spare = Config.MAX_QUEUED - (System.nanoTime() - attempt.began) - half;
    timer = route.after(half, () -> failed(attempt, Failure.SILENT));
    if (!isWrite || spare <= 0) {
      return;
    }
    // The write may only be queued. Stay for as long as that is possible, if the replica says that
    // it is healthy. It is asked now, so that a silent one is left at the timeout.
    attempt
        .link
        .open()
        .thenCompose(ignored -> attempt.link.isServing(half))
        .thenAcceptAsync(
            isServing -> {
              if (isServing && current == attempt) {
                timer.cancel(false);
                timer = route.after(Math.min(half, spare), () -> halfWay(attempt));
              }
            },
            route.loop);
  }

  private void failed(Attempt attempt, Failure failure) {
    if (current != attempt) {
      return;
    }
    current = null;
    cancelTimers();
    if (failure.kind() == Failure.Kind.OVERLOADED) {
      onOverload.run();
    }
    try {
      timer = route.after(retries.after(failure, attempt.link), () -> start(route.link()));
    } catch (MendlogException error) {
      answer.completeExceptionally(error);
    } catch (RuntimeException error) {
      // The call now has no attempt and no timer, so it would otherwise never end.
      answer.completeExceptionally(new MendlogException.Unavailable(error.toString()));
    }
  }

  private void stop() {
    current = null;
    cancelTimers();
    running.values().forEach(sent -> sent.cancel(false));
  }

  private void cancelTimers() {
    if (timer != null) {
      timer.cancel(false);
    }
    if (hedgeTimer != null) {
      hedgeTimer.cancel(false);
    }
  }
}
