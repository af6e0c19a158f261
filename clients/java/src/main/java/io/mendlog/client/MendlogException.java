package io.mendlog.client;

import java.util.Optional;

/**
 * Why a call failed. The subclasses are distinguished by whether the call may have run, since that
 * decides what is safe to do next. Only {@link OutcomeUnknown} leaves any doubt about it.
 *
 * <p>{@link Unavailable}, {@link Invalid} and {@link Denied} say nothing about an earlier call with
 * the same transfer ID. <b>Give a payment a new ID only after {@link Refused}.</b> After any
 * answer to a post, its hold must be closed first.
 */
public abstract sealed class MendlogException extends RuntimeException {
  private MendlogException(String message) {
    super(message);
  }

  /**
   * Whether money may have moved, or may yet move, under the ID that this call sent. If so, do not
   * pay again until you have found out. If not, this call moved no money.
   */
  public boolean mayHaveRun() {
    return this instanceof OutcomeUnknown || this instanceof IdConflict;
  }

  /**
   * The ledger refused the transfer, now or when it was first sent. No money has moved under its
   * ID. This is final, and the ID cannot be used again.
   */
  public static final class Refused extends MendlogException {
    private final Receipt receipt;
    private final Hold.NotOpen whyNotOpen;
    private final boolean holdMayBeOpen;

    Refused(Receipt receipt, Optional<Hold.NotOpen> whyNotOpen, boolean isPost) {
      super(
          "refused at position "
              + receipt.position()
              + ": "
              + receipt.outcome()
              + whyNotOpen.map(why -> " (" + why + ")").orElse("")
              + (isPost && !isClosed(whyNotOpen)
                  ? "; the hold may still be posted, so void it before you pay in another way"
                  : ""));
      this.receipt = receipt;
      this.whyNotOpen = whyNotOpen.orElse(null);
      holdMayBeOpen = isPost && !isClosed(whyNotOpen);
    }

    private static boolean isClosed(Optional<Hold.NotOpen> whyNotOpen) {
      return whyNotOpen.filter(why -> why != Hold.NotOpen.NEVER_PLACED).isPresent();
    }

    /**
     * From {@link Client#pay}, whether this was a post whose hold is not known to be closed. The
     * other bank or the operator can still post that hold, so do not pay in another way until you
     * have voided it, or it has expired.
     */
    public boolean holdMayBeOpen() {
      return holdMayBeOpen;
    }

    /** With {@link Outcome#HOLD_NOT_OPEN} from {@link Client#pay}, the cause, if it was found. */
    public Optional<Hold.NotOpen> whyNotOpen() {
      return Optional.ofNullable(whyNotOpen);
    }

    /** Why it was refused. */
    public Outcome outcome() {
      return receipt.outcome();
    }

    /** The refusal's entry in the log. */
    public Receipt receipt() {
      return receipt;
    }
  }

  /**
   * You have sent a different transfer with this ID, or an account with this ID exists. This item
   * did not run, but the other transfer may have moved money, so look it up with {@link
   * Client#transfers(Search)} before you pay again.
   */
  public static final class IdConflict extends MendlogException {
    IdConflict(Receipt receipt) {
      super(
          "the ID is already used by a different transfer or account (logged at position "
              + receipt.position()
              + ")");
    }
  }

  /**
   * The transfer's date is outside the ID window, and it has never run. Send it again with a new ID
   * and date.
   */
  public static final class TooOld extends MendlogException {
    TooOld(Receipt receipt) {
      super(
          "the transfer's date is outside the ID window, and it has never run (logged at"
              + " position "
              + receipt.position()
              + "); if it is a post, void its hold before you pay in another way");
    }
  }

  /**
   * The write may have run, or may still run: no answer came, or its ID was already used and the
   * look-up failed. Do not send it again with new IDs. Pass this to {@link Client#resolve} to learn
   * the outcome.
   */
  public static final class OutcomeUnknown extends MendlogException {
    /**
     * The whole request, which may also hold other callers' items, so that exactly the same one can
     * be sent again.
     */
    final transient Request request;

    /** This caller's items within the request. */
    final int offset;

    final int count;

    OutcomeUnknown(Request request, int offset, int count, String cause) {
      super("the outcome is unknown: " + cause);
      this.request = request;
      this.offset = offset;
      this.count = count;
    }
  }

  /**
   * No answer came by the deadline. If the call was a write, it was never sent, so retry it with
   * the same ID.
   */
  public static final class Unavailable extends MendlogException {
    Unavailable(String cause) {
      super("no answer from the cluster: " + cause);
    }
  }

  /** The request or the client's settings are malformed. Nothing ran. */
  public static final class Invalid extends MendlogException {
    Invalid(String message) {
      super(message);
    }
  }

  /**
   * The caller may not do this, or one side did not accept the other's certificate. Nothing ran.
   */
  public static final class Denied extends MendlogException {
    Denied(String cause) {
      super("access denied: " + cause);
    }
  }

  /**
   * The account, cycle or payment that a read named does not exist, or the caller may not see it.
   */
  public static final class NotFound extends MendlogException {
    NotFound(String message) {
      super(message);
    }
  }

  /**
   * The ledger has been restored to a point before a feed's cursor, so some of the entries that
   * were read are no longer in the log. The message says from where to resume.
   */
  public static final class StaleCursor extends MendlogException {
    StaleCursor(String message) {
      super(message);
    }
  }

  /**
   * The cluster is not in a state that allows the call. For example, an entry from before the
   * cluster began to sign its log has no signed receipt. Nothing ran. The message says why.
   */
  public static final class Precondition extends MendlogException {
    Precondition(String message) {
      super(message);
    }
  }

  /** A signed receipt, a consistency proof or a list of keys was refused. The message says why. */
  public static final class NotVerified extends MendlogException {
    NotVerified(String message) {
      super(message);
    }
  }
}
