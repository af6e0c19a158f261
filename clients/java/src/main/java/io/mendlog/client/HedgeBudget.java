package io.mendlog.client;

import java.util.OptionalInt;

/**
 * The budget for hedges. A hedge is a copy of a slow write that is sent to another replica, the
 * rival, to learn whether that one is faster. The caller does the locking.
 *
 * <p>When the whole cluster is slow, no hedge wins and each only adds load. So the gap between
 * hedges doubles until one does win.
 */
final class HedgeBudget {
  private static final int MAX_DOUBLINGS = 6;

  private final long unit;
  private final int others;
  private long lastAt;
  private long sent;

  /** How many hedges have been sent since one won, or since a long time without any. */
  private int unrewarded;

  HedgeBudget(long unit, int others) {
    this.unit = unit;
    this.others = others;
  }

  /**
   * Takes one hedge, if there is one.
   *
   * @return how many places after the replica in use the rival comes
   */
  OptionalInt take(long now) {
    long units = sent == 0 ? Long.MAX_VALUE : (now - lastAt) / unit;
    if (others == 0 || units < 1 << Math.min(unrewarded, MAX_DOUBLINGS)) {
      return OptionalInt.empty();
    }
    unrewarded = units >= 2 << MAX_DOUBLINGS ? 1 : unrewarded + 1;
    lastAt = now;
    return OptionalInt.of(1 + (int) (sent++ % others));
  }

  /** Records that the last hedge found a faster replica. */
  void reward() {
    unrewarded = 0;
  }
}
