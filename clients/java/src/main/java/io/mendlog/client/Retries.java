package io.mendlog.client;

import java.util.HashSet;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;

/**
 * The failures of one call or feed so far. From them it decides how long to wait, when to switch,
 * and when to give up.
 */
final class Retries {
  /**
   * An attempt's timeout grows by half after each silence, so that a slow cluster does not also get
   * duplicates.
   */
  private static final double GROWTH = 1.5;

  /** An attempt may take this many times as long as recent answers did. */
  private static final int LATENCY_MARGIN = 4;

  private final Route route;

  /** The timeout before any allowance for recent waits. A write is hedged after this long. */
  final long leastTimeout;

  private final Set<String> untrusted = new HashSet<>();
  private int failures;
  private int silences;
  private int overloads;
  private OptionalLong overloadedSince = OptionalLong.empty();
  private String lastFailure = "no replica answered";

  /** The last explanation that a replica gave, which is more useful than a timeout. */
  private String explanation;

  Retries(Route route, int items) {
    this.route = route;
    leastTimeout = route.attemptTimeout + Config.TIMEOUT_PER_ITEM * items;
  }

  /** How long the next attempt may be silent. */
  long timeout() {
    double grown =
        Math.max(leastTimeout, LATENCY_MARGIN * route.latency()) * Math.pow(GROWTH, silences);
    return Math.max(leastTimeout, (long) Math.min(grown, Config.MAX_ATTEMPT_TIMEOUT));
  }

  boolean hasFailed() {
    return failures + overloads > 0;
  }

  boolean hasMetSilence() {
    return silences > 0;
  }

  /** Why there has been no answer, for an error message. */
  String cause() {
    return explanation != null ? explanation : lastFailure;
  }

  /**
   * Handles a failed attempt, switching replicas if that may help.
   *
   * @return how long to pause before the next attempt
   * @throws MendlogException if retrying is useless
   */
  long after(Failure failure, Link link) {
    if (failure.kind() == Failure.Kind.FINAL) {
      if (Failure.isFromOlderRelease(failure.describe())) {
        route.leave(link);
      }
      throw failure.toException();
    }
    if (route.isClosed()) {
      throw closed();
    }
    lastFailure = link.address + ": " + failure.describe();
    if (failure.kind() == Failure.Kind.OVERLOADED) {
      return afterOverload(link);
    }
    route.leave(link);
    if (failure.kind() == Failure.Kind.UNTRUSTED) {
      explanation = lastFailure;
      untrusted.add(link.address);
      if (untrusted.containsAll(route.addresses)) {
        throw new MendlogException.Denied(lastFailure);
      }
    } else if (!link.trouble().isEmpty()) {
      explanation = lastFailure + "; its status says: " + link.trouble();
    }
    if (failure.kind() == Failure.Kind.SILENT) {
      silences++;
    }
    overloadedSince = OptionalLong.empty();
    failures++;
    // Try each replica without delay, and pause for longer after each full round.
    int replicas = route.addresses.size();
    return failures % replicas == 0 ? pause(failures / replicas) : 0;
  }

  static MendlogException closed() {
    return new MendlogException.Unavailable("the client is closed");
  }

  private long afterOverload(Link link) {
    explanation = lastFailure;
    long now = System.nanoTime();
    if (overloadedSince.isEmpty()) {
      overloadedSince = OptionalLong.of(now);
    } else if (now - overloadedSince.getAsLong() >= Config.MAX_OVERLOADED) {
      overloadedSince = OptionalLong.empty();
      route.leave(link);
    }
    overloads++;
    return pause(overloads);
  }

  /** Exponential back-off, with jitter so that clients do not retry in step. */
  private static long pause(int round) {
    double longest = Math.min(Config.FIRST_PAUSE * Math.pow(2, round - 1), Config.MAX_PAUSE);
    return (long) (longest * ThreadLocalRandom.current().nextDouble(0.5, 1));
  }
}
