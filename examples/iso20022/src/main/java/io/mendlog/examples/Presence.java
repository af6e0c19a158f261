package io.mendlog.examples;

import io.mendlog.client.Account;
import io.mendlog.client.Client;
import io.mendlog.client.Control.SetReceiving;
import io.mendlog.client.MendlogException;
import io.mendlog.client.Positions;
import io.mendlog.client.Receipt;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;

/**
 * Keeps the payee's bank signed on while its gateway runs.
 *
 * <p>A sign-off covers all of a bank's accounts. So a gateway signs off only if its account is the
 * bank's only open one: another gateway may still be serving any other.
 *
 * <p>A sign-off that got no answer can reach the ledger after the next process has signed on. Each
 * leaves a file, which entitles the gateway to sign on once more. With no such file, a sign-off is
 * somebody's decision, and stands.
 */
final class Presence {
  private static final int POLL_MILLIS = 500;
  private static final int ACCOUNTS_PER_PAGE = 1000;

  private final Client ledger;
  private final long account;
  private final Spool unanswered;
  private volatile boolean hasOtherAccounts;
  private boolean isStopping;

  Presence(Client ledger, long account, Spool unanswered) {
    this.ledger = ledger;
    this.account = account;
    this.unanswered = unanswered;
  }

  /** Learns whether the bank has other open accounts, so that a sign-off waits for no read. */
  void readAccounts() {
    var page = Client.await(ledger.listAccounts(Account.Query.first(ACCOUNTS_PER_PAGE)));
    hasOtherAccounts =
        page.size() == ACCOUNTS_PER_PAGE
            || page.stream().anyMatch(it -> !it.closed() && it.account().id() != account);
  }

  /** Signs on now, and off when the process is told to stop. */
  void start() {
    Gateway.persist(this::readAccounts);
    Gateway.persist(() -> choose(SetReceiving.ofFirmOnly(true), SetReceiving.ofSignedOff(false)));
    Runtime.getRuntime().addShutdownHook(new Thread(this::signOff));
    new Thread(() -> Gateway.persist(this::watch)).start();
  }

  private void watch() throws IOException, InterruptedException {
    for (Path signOff : unanswered.files(".sent")) {
      while (!isSignedOff()) {
        Thread.sleep(POLL_MILLIS);
      }
      undo(signOff);
    }
  }

  private boolean isSignedOff() {
    return Client.await(ledger.positions()).banks().stream().anyMatch(Positions.Bank::signedOff);
  }

  private synchronized void undo(Path signOff) throws IOException {
    if (!isStopping) {
      System.err.println("signing on again, since an earlier sign-off may have arrived late");
      choose(SetReceiving.ofSignedOff(false));
      Files.delete(signOff);
    }
  }

  private synchronized void signOff() {
    isStopping = true;
    if (mayHaveOtherAccounts()) {
      System.err.println(
          "the bank stays signed on, since it has other accounts;"
              + " to sign them all off, run `mendlog bank sign-off`");
      return;
    }
    String name = UUID.randomUUID() + ".sent";
    try {
      unanswered.put(name, new byte[0]);
      try {
        choose(SetReceiving.ofSignedOff(true));
      } catch (MendlogException.Unavailable neverSent) {
        System.err.println("could not sign off: " + neverSent.getMessage());
      }
      Files.delete(unanswered.path(name));
    } catch (IOException | MendlogException.OutcomeUnknown problem) {
      throw new IllegalStateException("the bank may not have signed off", problem);
    }
  }

  /** The feed shows that an account is opened, but not that it is closed. */
  private boolean mayHaveOtherAccounts() {
    try {
      if (hasOtherAccounts) {
        readAccounts();
      }
    } catch (MendlogException.Unavailable silence) {
      System.err.println("could not read the accounts: " + silence.getMessage());
    }
    return hasOtherAccounts;
  }

  private void choose(SetReceiving... choices) {
    Client.await(ledger.applyControls(List.of(choices))).forEach(Receipt::orThrow);
  }
}
