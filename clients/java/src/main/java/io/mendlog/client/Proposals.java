package io.mendlog.client;

import java.time.Instant;
import java.util.List;

/**
 * The state of the two-person rule.
 *
 * @param approvalRequired whether the rule is in force
 * @param proposals the open proposals, oldest first
 */
public record Proposals(boolean approvalRequired, List<Proposal> proposals) {
  /**
   * A change that waits for a second person.
   *
   * @param position the position of its first entry
   * @param incarnation the log's incarnation, for a {@link Feed.Cursor} that reads its entries
   * @param count how many entries it has
   * @param proposedBy the name of the operator who made it
   * @param time when it was logged
   * @param lapsesAt the time from which it can no longer be approved
   */
  public record Proposal(
      long position,
      long incarnation,
      int count,
      String proposedBy,
      Instant time,
      Instant lapsesAt) {}
}
