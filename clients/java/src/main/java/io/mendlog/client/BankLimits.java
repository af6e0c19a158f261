package io.mendlog.client;

import java.util.Map;
import java.util.OptionalInt;

/**
 * The limits of one bank, or the defaults.
 *
 * @param bank the bank's number; empty for the defaults
 * @param limits the value of each limit
 * @param openHolds the open holds that the bank has sent; for the defaults, those of all banks
 * @param undatedIds the undated IDs that the bank has used; for the defaults, the operator's
 */
public record BankLimits(
    OptionalInt bank, Map<Limit, Value> limits, long openHolds, long undatedIds) {
  /** Copies the map. */
  public BankLimits {
    limits = Map.copyOf(limits);
  }

  /**
   * The value of one limit.
   *
   * @param value the value that is in force
   * @param isSet whether the operator set it; if not, a bank has the default, and the default its
   *     built-in value
   */
  public record Value(long value, boolean isSet) {}
}
