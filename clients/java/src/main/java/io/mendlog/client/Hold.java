package io.mendlog.client;

import io.mendlog.v1.ListOpenHoldsRequest;
import java.time.Instant;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.UUID;

/**
 * An accepted hold, and what has become of it.
 *
 * @param position the position of the entry that placed it
 * @param id its transfer ID
 * @param senderBank the bank that placed it; empty for the operator
 * @param debitAccount the account on which it reserves the amount
 * @param creditAccount the account that a post pays
 * @param amount the amount that it reserves
 * @param reference its reference, which its post or void is given too
 * @param referenceUnavailable whether a list left the reference empty because only the archive has
 *     it, and was out of reach
 * @param deadline when it times out
 * @param firm whether it is {@linkplain Transfer#firmHold firm}
 * @param state whether it is open, and if not, how it was closed
 * @param closedBy the post, void or expiry that closed it
 */
public record Hold(
    long position,
    UUID id,
    OptionalInt senderBank,
    long debitAccount,
    long creditAccount,
    long amount,
    String reference,
    boolean referenceUnavailable,
    Instant deadline,
    boolean firm,
    State state,
    Optional<Entry> closedBy) {

  /** Whether a hold is open, and if not, how it was closed. */
  public enum State {
    /** It still reserves its amount. */
    OPEN,
    /** Some or all of it was paid. */
    POSTED,
    /** A bank or the operator released it. */
    VOIDED,
    /** The cluster released it. */
    EXPIRED,
    /** A state that is newer than this client. */
    UNRECOGNIZED
  }

  /** Why a post or a void got {@link Outcome#HOLD_NOT_OPEN}. */
  public enum NotOpen {
    /** The hold had been posted, so the payment was made. */
    POSTED,
    /** The hold had been voided. */
    VOIDED,
    /** The hold's deadline had passed, or the operator had released it. */
    EXPIRED,
    /** No hold with that ID had been accepted between those accounts. */
    NEVER_PLACED
  }

  /** The transfer that settles all of this hold. */
  public Transfer post() {
    return Transfer.create(Transfer.Kind.POST, debitAccount, creditAccount, amount, id, null, null)
        .withReference(reference);
  }

  /** The transfer that releases this hold. */
  public Transfer voidHold() {
    return Transfer.create(Transfer.Kind.VOID, debitAccount, creditAccount, amount, id, null, null)
        .withReference(reference);
  }

  /** Which page of open holds to read, for {@link Client#openHolds}. */
  public static final class Query {
    final ListOpenHoldsRequest request;

    private Query(ListOpenHoldsRequest.Builder request) {
      this.request = request.build();
    }

    /** The first {@code limit} holds, up to 1,000, that debit the calling bank's accounts. */
    public static Query first(int limit) {
      var request = ListOpenHoldsRequest.newBuilder().setWithReferences(true);
      return new Query(request.setLimit(Validation.pageSize(limit)));
    }

    /** Leaves each reference empty, so that a hold that has been pruned needs no archive. */
    public Query withoutReferences() {
      return new Query(request.toBuilder().setWithReferences(false));
    }

    /** The holds in the bank's favour, which credit its accounts, instead. */
    public Query incoming() {
      return new Query(request.toBuilder().setIncoming(true));
    }

    /** Those of one bank. The operator must name one, and a bank may name only itself. */
    public Query ofBank(int bank) {
      return new Query(request.toBuilder().setBank(bank));
    }

    /** The page after the one that ended with this hold, which need not still be open. */
    public Query after(Hold last) {
      return new Query(
          request.toBuilder()
              .setAfterDeadline(Wire.nanos(last.deadline))
              .setAfterPosition(last.position));
    }
  }
}
