package io.mendlog.client;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;

/**
 * A payment, a hold, the closing of a hold, or a return. Make one with {@link #of}, {@link #hold},
 * {@link #firmHold}, {@link #post}, {@link #voidHold} or {@link Returnable#payBack}.
 *
 * <p>Each is made with a {@linkplain #newId new ID} and the present date. If a payment must survive a crash of
 * <em>your</em> process, store its ID and date before you send it, and afterwards send the same
 * transfer again {@link #withId(UUID, Instant) with those}. It runs once, and you get its original
 * outcome. A post, a void or a return has an ID of its own.
 *
 * @param id its ID, in the sending bank's own namespace; the nil UUID on an expiry
 * @param kind what it does
 * @param debitAccount the account that pays
 * @param creditAccount the account that is paid
 * @param amount the amount in minor units: 0 for a note, and otherwise at least 1; for a
 *     {@linkplain #asSweep sweep}, 0 when it is sent, and what it moved in an {@link Entry}
 * @param holdId the hold that a post, a void or an expiry closes
 * @param timeout how long a hold stays open, from one second to 30 days
 * @param firm whether a hold is {@linkplain #firmHold firm}
 * @param funding whether an immediate transfer is {@linkplain #funding(long, long, long) funding}
 * @param original the payment that a return pays back
 * @param linked whether it is chained to the next transfer of the same call
 * @param reference the sender's own text, at most 35 characters
 * @param reason why a hold is voided or a payment returned, or empty
 * @param createdAt when the sender first made it
 * @param namedByDate whether the ID and that date {@linkplain #withIdAndOriginalDate together name
 *     the payment}
 * @param attachment the sender's opaque message, at most 4,096 bytes
 * @param upTo the most that a {@linkplain #asSweep sweep} may move, or 0 for any other transfer
 * @param despiteFreeze whether it {@linkplain #evenIfFrozen passes a freeze} of its debit account
 */
public record Transfer(
    UUID id,
    Kind kind,
    long debitAccount,
    long creditAccount,
    long amount,
    Optional<UUID> holdId,
    Optional<Duration> timeout,
    boolean firm,
    boolean funding,
    Optional<Returnable.Original> original,
    boolean linked,
    String reference,
    String reason,
    Optional<Instant> createdAt,
    boolean namedByDate,
    ByteString attachment,
    long upTo,
    boolean despiteFreeze) {

  /** What a transfer does. */
  public enum Kind {
    /** Moves the amount at once. */
    IMMEDIATE,
    /** Reserves the amount on the debit account until it is posted, voided or expires. */
    HOLD,
    /** Closes a hold: moves the amount, which is at most the hold's, and releases the rest. */
    POST,
    /** Closes a hold and moves nothing. */
    VOID,
    /** Closes a hold that has timed out. Only the cluster logs this. */
    EXPIRE,
    /** Pays back some or all of an earlier payment. */
    RETURN,
    /** Moves nothing, and only delivers its reference and attachment. */
    NOTE,
    /** A kind that is newer than this client. */
    UNRECOGNIZED
  }

  /**
   * Makes a version 7 UUID, which has the present time in it. The ledger never pays such an ID
   * twice, however late it is sent again.
   */
  public static UUID newId() {
    UUID random = UUID.randomUUID();
    long high =
        (System.currentTimeMillis() << 16) | 0x7000 | (random.getMostSignificantBits() & 0xfff);
    return new UUID(high, random.getLeastSignificantBits());
  }

  /** A transfer that moves {@code amount} at once. */
  public static Transfer of(long debitAccount, long creditAccount, long amount) {
    return create(Kind.IMMEDIATE, debitAccount, creditAccount, amount, null, null, null);
  }

  /**
   * An immediate transfer that counts in no bank's net figure or cap, such as an opening balance or
   * a top-up. Only the operator may send it, and it needs level 4.
   */
  public static Transfer funding(long debitAccount, long creditAccount, long amount) {
    return create(
        Kind.IMMEDIATE, debitAccount, creditAccount, amount, null, null, null, false, true);
  }

  /**
   * A hold that reserves {@code amount} for {@code timeout}, which is rounded up to whole seconds.
   */
  public static Transfer hold(
      long debitAccount, long creditAccount, long amount, Duration timeout) {
    Duration whole = Duration.ofSeconds(timeout.plusNanos(999_999_999).getSeconds());
    return create(Kind.HOLD, debitAccount, creditAccount, amount, null, whole, null);
  }

  /**
   * A message from the bank of one account to the bank of another, which moves no money. It is in
   * both banks' feeds, and on no statement.
   */
  public static Transfer note(long fromAccount, long toAccount, byte[] attachment) {
    return create(Kind.NOTE, fromAccount, toAccount, 0, null, null, null)
        .withAttachment(attachment);
  }

  /**
   * A hold that the payee's bank decides, by a hard deadline: its date, which is now unless you
   * {@linkplain #withId set it}, plus {@code timeout}. Only that bank can close it, by posting the
   * whole amount or by voiding it {@linkplain #withReason with a reason}. It needs level 4.
   */
  public static Transfer firmHold(
      long debitAccount, long creditAccount, long amount, Duration timeout) {
    Duration whole = Duration.ofSeconds(timeout.plusNanos(999_999_999).getSeconds());
    return create(Kind.HOLD, debitAccount, creditAccount, amount, null, whole, null, true, false);
  }

  /** The transfer that settles all of this hold. It has the hold's reference. */
  public Transfer post() {
    return post(amount);
  }

  /**
   * The transfer that settles {@code amount} of this hold, and releases the rest. It has the hold's
   * reference.
   */
  public Transfer post(long amount) {
    return create(Kind.POST, debitAccount, creditAccount, amount, id, null, null)
        .withReference(reference);
  }

  /** The transfer that releases this hold. It has the hold's reference. */
  public Transfer voidHold() {
    return create(Kind.VOID, debitAccount, creditAccount, amount, id, null, null)
        .withReference(reference);
  }

  /**
   * Sets an ID of your own, such as the payment's UETR, and the time at which you first made it.
   * Give the same two whenever you send it, and it is never paid twice.
   */
  public Transfer withId(UUID id, Instant createdAt) {
    return copy(id, Optional.of(createdAt), false, linked, reference, reason, attachment);
  }

  /**
   * Names the payment by an ID, such as its UETR, and the original date of its message. That pair
   * is paid at most once, however late, and counts toward no limit of undated IDs. The ID alone is
   * a duplicate only within the ID window, so never take the date from a clock. It needs level 6.
   */
  public Transfer withIdAndOriginalDate(UUID id, Instant originalDate) {
    return copy(id, Optional.of(originalDate), true, linked, reference, reason, attachment);
  }

  /**
   * Sets an ID of your own, and removes the date. Unless it is a version 7 UUID, the ledger keeps
   * it for good, within {@link Limit#UNDATED_IDS}. Below level 4 it is <b>paid again</b> if it is
   * sent after the ID window, so prefer {@link #withId(UUID, Instant)}.
   */
  public Transfer withUndatedId(UUID id) {
    return copy(id, Optional.empty(), false, linked, reference, reason, attachment);
  }

  /** Sets the text that appears in statements. */
  public Transfer withReference(String reference) {
    return copy(id, createdAt, linked, reference, reason);
  }

  /**
   * Sets the attachment: up to 4,096 bytes, which reach the other bank if the transfer is accepted.
   */
  public Transfer withAttachment(byte[] attachment) {
    return copy(
        id, createdAt, namedByDate, linked, reference, reason, ByteString.copyFrom(attachment));
  }

  /**
   * Sets the reason for a void or a return: up to four capital letters or digits, such as ISO
   * 20022's AC04.
   */
  public Transfer withReason(String reason) {
    return copy(id, createdAt, linked, reference, reason);
  }

  /**
   * Chains this transfer to the next one in the same call. Either all transfers of a chain are
   * accepted, or none.
   */
  public Transfer linkedToNext() {
    return copy(id, createdAt, true, reference, reason);
  }

  /**
   * Makes an immediate transfer or a return a sweep, whose amount is only the most that it may
   * move. It moves no more than the debit account has and does not hold, and is refused if that is
   * nothing. {@link Receipt#moved} says what it moved. It needs level 6.
   */
  public Transfer asSweep() {
    return withTerms(0, upTo == 0 ? amount : upTo, despiteFreeze);
  }

  /**
   * Lets an immediate transfer or a return take money from an account whose debits are frozen, but
   * never from its overdraft. Only the operator may send it, and it needs level 6.
   */
  public Transfer evenIfFrozen() {
    return withTerms(amount, upTo, true);
  }

  private Transfer withTerms(long amount, long upTo, boolean despiteFreeze) {
    return new Transfer(
        id,
        kind,
        debitAccount,
        creditAccount,
        amount,
        holdId,
        timeout,
        firm,
        funding,
        original,
        linked,
        reference,
        reason,
        createdAt,
        namedByDate,
        attachment,
        upTo,
        despiteFreeze);
  }

  /**
   * A transfer with a new ID. It is dated in whole seconds, which take the least room in the log.
   */
  static Transfer create(
      Kind kind,
      long debit,
      long credit,
      long amount,
      UUID holdId,
      Duration timeout,
      Returnable.Original original) {
    return create(kind, debit, credit, amount, holdId, timeout, original, false, false);
  }

  private static Transfer create(
      Kind kind,
      long debit,
      long credit,
      long amount,
      UUID holdId,
      Duration timeout,
      Returnable.Original original,
      boolean firm,
      boolean funding) {
    return new Transfer(
        newId(),
        kind,
        debit,
        credit,
        amount,
        Optional.ofNullable(holdId),
        Optional.ofNullable(timeout),
        firm,
        funding,
        Optional.ofNullable(original),
        false,
        "",
        "",
        Optional.of(Instant.now().truncatedTo(firm ? ChronoUnit.NANOS : ChronoUnit.SECONDS)),
        false,
        ByteString.EMPTY,
        0,
        false);
  }

  private Transfer copy(
      UUID id, Optional<Instant> createdAt, boolean linked, String reference, String reason) {
    return copy(id, createdAt, namedByDate, linked, reference, reason, attachment);
  }

  private Transfer copy(
      UUID id,
      Optional<Instant> createdAt,
      boolean namedByDate,
      boolean linked,
      String reference,
      String reason,
      ByteString attachment) {
    return new Transfer(
        Objects.requireNonNull(id, "id"),
        kind,
        debitAccount,
        creditAccount,
        amount,
        holdId,
        timeout,
        firm,
        funding,
        original,
        linked,
        Objects.requireNonNull(reference, "reference"),
        Objects.requireNonNull(reason, "reason"),
        createdAt,
        namedByDate,
        attachment,
        upTo,
        despiteFreeze);
  }
}
