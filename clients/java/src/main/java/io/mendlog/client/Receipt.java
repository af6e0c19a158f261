package io.mendlog.client;

import java.util.Optional;

/**
 * The durable answer for one account, transfer or control.
 *
 * @param position the item's permanent position in the log; refused items have one too
 * @param outcome whether the item was accepted, and if not, why
 * @param earlier whether the same transfer had been sent before with its ID; if so, the position
 *     and the outcome are the original ones, and this call had no further effect
 * @param moved what an accepted {@linkplain Transfer#asSweep sweep} moved, or 0 for any other item
 */
public record Receipt(long position, Outcome outcome, boolean earlier, long moved) {
  /** The receipt of an item that is not an accepted sweep. */
  public Receipt(long position, Outcome outcome, boolean earlier) {
    this(position, outcome, earlier, 0);
  }

  /** Whether the item took effect. */
  public boolean accepted() {
    return outcome == Outcome.ACCEPTED;
  }

  /**
   * Returns this receipt if the item was accepted.
   *
   * @throws MendlogException {@code IdConflict}, {@code TooOld}, {@code Precondition} or {@code
   *     Refused} if it was not
   */
  public Receipt orThrow() {
    return orThrow(false);
  }

  Receipt orThrow(boolean isPost) {
    return switch (outcome) {
      case ACCEPTED -> this;
      case DUPLICATE_ID -> throw new MendlogException.IdConflict(this);
      case TOO_OLD -> throw new MendlogException.TooOld(this);
      case TOO_MANY_UNDATED_IDS ->
          throw new MendlogException.Precondition(
              "the limit of undated IDs is reached: ask the operator for room, and send the same ID again");
      case ID_UNVERIFIABLE ->
          throw new MendlogException.Precondition(
              "the ID may have been paid before: look it up, or send the payment in its first chain and named by its first date");
      default -> throw new MendlogException.Refused(this, Optional.empty(), isPost);
    };
  }
}
