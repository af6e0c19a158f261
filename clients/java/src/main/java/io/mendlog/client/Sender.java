package io.mendlog.client;

/**
 * Whose transfer IDs a look-up refers to. Each bank has its own namespace of IDs, and so does the
 * operator.
 */
public sealed interface Sender {
  /** The caller itself. Use this to find out what became of a transfer that you sent. */
  Sender OWN = new Own();

  /** The operator. */
  Sender OPERATOR = new Operator();

  /** The bank with this number. */
  static Sender bank(int number) {
    return new Bank(number);
  }

  /** See {@link #OWN}. */
  record Own() implements Sender {}

  /** See {@link #OPERATOR}. */
  record Operator() implements Sender {}

  /**
   * See {@link #bank}.
   *
   * @param number the bank's number
   */
  record Bank(int number) implements Sender {}
}
