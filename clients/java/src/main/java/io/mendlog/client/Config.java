package io.mendlog.client;

import java.time.Duration;

/** The client's limits and timeouts. No guarantee depends on them. Times are in nanoseconds. */
final class Config {
  private static final long MILLISECOND = 1_000_000;

  /** The API's limit on the items of one request. */
  static final int MAX_ITEMS = 10_000;

  /**
   * The most transfers that may be unanswered at once, which keeps a client within its bank's
   * memory on a replica.
   */
  static final int MAX_ITEMS_IN_FLIGHT = 4 * MAX_ITEMS;

  /** Longer deadlines are clamped to ten years, so that adding times cannot overflow. */
  static final Duration MAX_DEADLINE = Duration.ofDays(3650);

  /** The longest timeout for one attempt. A replica promises an answer or an error within 5 s. */
  static final long MAX_ATTEMPT_TIMEOUT = 6_000 * MILLISECOND;

  /** Large requests take longer, so each item adds this to an attempt's timeout. */
  static final long TIMEOUT_PER_ITEM = 50_000;

  /** A looked-up entry counts as this many items in a timeout, since each may need a disk read. */
  static final int ITEMS_PER_ENTRY = 10;

  /**
   * The extra time that an attempt to fetch a proof is given. Replicas sign about once a second,
   * and a client that left a healthy replica meanwhile would delay its own payments.
   */
  static final long SIGNING_WAIT = 2_000 * MILLISECOND;

  /**
   * The longest that a write can be queued: 750 ms at its replica and as long again at the primary,
   * with a margin. Sending it again sooner would only add a copy to the same queues.
   */
  static final long MAX_QUEUED = 1_750 * MILLISECOND;

  /**
   * How long a replica may do nothing but report overload before the client leaves it. Rate limits
   * are the same at every replica, but one may have a poor link or be short of memory.
   */
  static final long MAX_OVERLOADED = 3_000 * MILLISECOND;

  /** The first pause before a retry. It doubles each time, up to {@link #MAX_PAUSE}. */
  static final long FIRST_PAUSE = 10 * MILLISECOND;

  /** The longest pause, which bounds how late the client notices that the cluster is back. */
  static final long MAX_PAUSE = 250 * MILLISECOND;

  /** The least time between two dials of one replica, so that an outage does not use up ports. */
  static final long REDIAL_GAP = 100 * MILLISECOND;

  /**
   * How often a silent connection is pinged, and how long the answer may take. gRPC allows no
   * shorter interval.
   */
  static final long PING_INTERVAL = 10_000 * MILLISECOND;

  /**
   * How long a feed may be silent before its replica is checked. A bank's feed has a message about
   * every 0.4 s.
   */
  static final long FEED_QUIET = 500 * MILLISECOND;

  /** How many checks in a row the first replica must pass before the client returns to it. */
  static final int RETURN_CHECKS = 3;

  /**
   * The largest answer. A look-up of 10,000 IDs that several senders have used can pass gRPC's
   * default of 4 MiB.
   */
  static final int MAX_ANSWER_BYTES = 64 << 20;

  private Config() {}
}
