package io.mendlog.client;

import java.time.Instant;
import java.util.List;
import java.util.Optional;

/**
 * A closed settlement cycle.
 *
 * @param cycle its number; the first is 1
 * @param firstPosition the position of its first entry
 * @param lastPosition the position of its last entry, which is the control that closed it
 * @param openedAt when the previous cycle was closed; empty for the first
 * @param closedAt when it was closed
 * @param totals by bank and then currency, leaving out those with nothing sent or received
 */
public record Cycle(
    long cycle,
    long firstPosition,
    long lastPosition,
    Optional<Instant> openedAt,
    Instant closedAt,
    List<Totals> totals) {
  /** Copies the list. */
  public Cycle {
    totals = List.copyOf(totals);
  }
}
