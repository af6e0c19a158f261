package io.mendlog.client;

import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;

/**
 * Checks transfers against the API's rules before they are sent. The server checks the same rules,
 * but it would reject the whole request, which may be shared with other callers.
 */
final class Validation {
  private static final long MAX_UINT32 = 0xffff_ffffL;
  private static final int MAX_REFERENCE_CHARACTERS = 35;
  private static final int MAX_ATTACHMENT = 4096;
  private static final Pattern REASON = Pattern.compile("[A-Z0-9]{1,4}");

  private Validation() {}

  static void require(boolean holds, String rule) {
    if (!holds) {
      throw new MendlogException.Invalid(rule);
    }
  }

  static void checkCount(int items) {
    require(items >= 1 && items <= Config.MAX_ITEMS, "a call must have from 1 to 10,000 items");
  }

  /**
   * Returns a page's size. The API would take 0 for its default, and a caller would then never see
   * a short page.
   */
  static int pageSize(int limit) {
    require(limit >= 1, "a page must have room for at least one item");
    return limit;
  }

  static void check(List<Transfer> transfers) {
    checkCount(transfers.size());
    for (int index = 0; index < transfers.size(); index++) {
      try {
        check(transfers.get(index));
      } catch (MendlogException.Invalid error) {
        throw transfers.size() == 1
            ? error
            : new MendlogException.Invalid("item " + index + ": " + error.getMessage());
      }
    }
    require(!transfers.get(transfers.size() - 1).linked(), "the last transfer cannot be linked");
  }

  private static void check(Transfer transfer) {
    Transfer.Kind kind = transfer.kind();
    require(
        kind != Transfer.Kind.EXPIRE && kind != Transfer.Kind.UNRECOGNIZED,
        "a client cannot send this kind");
    require(!transfer.id().equals(Wire.NIL), "a transfer's ID cannot be nil");
    require(
        transfer.debitAccount() != 0 && transfer.creditAccount() != 0,
        "an account's ID cannot be 0");
    require(
        transfer.debitAccount() != transfer.creditAccount(),
        "the debit and credit accounts must differ");
    if (kind == Transfer.Kind.NOTE) {
      require(transfer.amount() == 0, "a note's amount must be 0");
    } else {
      require(transfer.amount() >= 1 || transfer.upTo() >= 1, "the amount must be at least 1");
    }
    require(
        transfer.attachment().size() <= MAX_ATTACHMENT,
        "the attachment must be at most 4096 bytes");

    byte[] reference = transfer.reference().getBytes(StandardCharsets.UTF_8);
    require(
        transfer.reference().codePointCount(0, transfer.reference().length())
            <= MAX_REFERENCE_CHARACTERS,
        "the reference must be at most 35 characters");
    // Half of a surrogate pair would be sent as "?", and a resend would then look like a different
    // transfer.
    require(
        new String(reference, StandardCharsets.UTF_8).equals(transfer.reference()),
        "the reference is not Unicode");
    require(
        transfer.createdAt().map(Instant.EPOCH::isBefore).orElse(true),
        "a transfer's date must be after 1970");

    boolean closesHold = kind == Transfer.Kind.POST || kind == Transfer.Kind.VOID;
    require(
        transfer.holdId().isPresent() == closesHold,
        "a post or a void, and nothing else, must name a hold");
    require(!transfer.holdId().equals(Optional.of(Wire.NIL)), "a hold's ID cannot be nil");
    require(
        transfer.timeout().isPresent() == (kind == Transfer.Kind.HOLD),
        "a hold, and nothing else, has a timeout");
    require(
        transfer.timeout().map(Validation::isHoldTimeout).orElse(true),
        "a hold's timeout must be from 1 s to 30 days");
    require(!transfer.firm() || kind == Transfer.Kind.HOLD, "only a hold can be firm");
    require(
        !transfer.funding() || kind == Transfer.Kind.IMMEDIATE,
        "only an immediate transfer can be funding");
    require(
        transfer.upTo() == 0 || transfer.amount() == 0,
        "a transfer that moves up to an amount has no other amount");
    require(
        (transfer.upTo() == 0 && !transfer.despiteFreeze())
            || kind == Transfer.Kind.IMMEDIATE
            || kind == Transfer.Kind.RETURN,
        "only an immediate transfer or a return can move up to an amount, or pass a freeze");
    require(
        !transfer.firm() || transfer.createdAt().isPresent(),
        "a firm hold needs a date, from which its deadline runs");
    require(
        !transfer.namedByDate() || transfer.createdAt().isPresent(),
        "a transfer that is named by its date needs that date");
    require(
        transfer.original().isPresent() == (kind == Transfer.Kind.RETURN),
        "a return, and nothing else, must name an original");
    if (!transfer.reason().isEmpty()) {
      require(
          kind == Transfer.Kind.VOID || kind == Transfer.Kind.RETURN,
          "only a void or a return has a reason");
      require(
          REASON.matcher(transfer.reason()).matches(),
          "a reason must be up to four capital letters or digits");
    }
  }

  /** Only the ledger knows whether a hold of over 30 days repeats a loaded one. */
  private static boolean isHoldTimeout(Duration timeout) {
    long seconds = timeout.getSeconds();
    return timeout.getNano() == 0 && seconds >= 1 && seconds <= MAX_UINT32;
  }
}
