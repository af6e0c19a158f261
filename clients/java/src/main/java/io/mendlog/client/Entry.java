package io.mendlog.client;

import java.time.Instant;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.UUID;

/**
 * One entry of the log. The log also records refusals, so check {@link #accepted} before you act on
 * an entry.
 *
 * <p>It has at most one of an account, a transfer and a control. With none, and no outcome, it is a
 * placeholder, which marks where a retry reached the log a second time and did not run.
 *
 * @param position its position; the first is 1
 * @param time when it was logged, by the cluster's clock
 * @param senderBank the bank that sent it; empty for the operator and the cluster
 * @param clientId the client that sent it; empty for the cluster, and when a bank reads another
 *     sender's entry
 * @param requestNumber that client's number for the request, or 0
 * @param outcome the ledger's decision
 * @param account the account that it opens
 * @param transfer the transfer that it makes, or its note
 * @param control the control that it applies; only the operator is shown these
 * @param certificateSerial on an entry that an operator sent over TLS, the serial number of its
 *     certificate, in hex
 * @param operatorName the name in that certificate, if it has one
 * @param proposalPosition if that operator approved a proposal, the position of its first entry
 * @param proposedBy the name of the operator who made that proposal
 * @param omittedAttachment the size of the transfer's attachment, if that is left out; a page of a
 *     statement, or a list of holds, has only its first 1 MiB of attachments
 */
public record Entry(
    long position,
    Instant time,
    OptionalInt senderBank,
    Optional<UUID> clientId,
    long requestNumber,
    Optional<Outcome> outcome,
    Optional<Account> account,
    Optional<Transfer> transfer,
    Optional<Control> control,
    Optional<String> certificateSerial,
    Optional<String> operatorName,
    OptionalLong proposalPosition,
    Optional<String> proposedBy,
    OptionalInt omittedAttachment) {
  /** Whether the entry took effect. */
  public boolean accepted() {
    return outcome.equals(Optional.of(Outcome.ACCEPTED));
  }

  /**
   * The entry's transfer, if it moved money: an accepted immediate transfer, post or return. An
   * accepted hold, void or expiry also has two accounts and an amount, but moves nothing.
   *
   * @throws IllegalStateException if the transfer was accepted and its kind is newer than this
   *     client, because it may have moved money
   */
  public Optional<Transfer> payment() {
    return transfer.filter(made -> accepted() && movesMoney(made.kind()));
  }

  private static boolean movesMoney(Transfer.Kind kind) {
    return switch (kind) {
      case IMMEDIATE, POST, RETURN -> true;
      case HOLD, VOID, EXPIRE, NOTE -> false;
      case UNRECOGNIZED ->
          throw new IllegalStateException("the transfer's kind is newer than this client");
    };
  }
}
