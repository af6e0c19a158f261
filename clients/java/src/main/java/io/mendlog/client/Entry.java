package io.mendlog.client;

import java.time.Instant;
import java.util.Optional;
import java.util.OptionalInt;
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
 * @param transfer the transfer that it makes
 * @param control the control that it applies; only the operator is shown these
 * @param certificateSerial on a control that was sent over TLS, the serial number of the
 *     certificate, in hex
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
    Optional<String> certificateSerial) {
  /** Whether the entry took effect. */
  public boolean accepted() {
    return outcome.equals(Optional.of(Outcome.ACCEPTED));
  }
}
