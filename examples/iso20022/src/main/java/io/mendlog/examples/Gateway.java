package io.mendlog.examples;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.mendlog.client.Client;
import io.mendlog.client.Entry;
import io.mendlog.client.Feed;
import io.mendlog.client.MendlogException;
import io.mendlog.client.Outcome;
import io.mendlog.client.Transfer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Instant;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;

/**
 * What both gateways do: send the bank's messages from {@code in/} to the ledger, and follow the
 * bank's feed into {@code out/}.
 *
 * <p>A gateway may be killed at any moment. A message leaves {@code in/}, and the cursor advances,
 * only when their work is durable. Doing that work again is harmless, because every transfer's ID
 * and every file's name follows from the message or the entry.
 */
abstract class Gateway {
  private static final int SENDERS = 32;
  private static final int MAX_MESSAGE_BYTES = 4096;
  private static final int POLL_MILLIS = 10;
  private static final int RETRY_MILLIS = 500;

  final Scheme scheme;
  final Client ledger;
  final Spool home;
  final Spool out;

  /** The pacs.008 of each hold, as the ledger accepted it. */
  final Spool payments;

  private final Spool in;
  private final Spool bad;

  /** A step that is safe to repeat. */
  interface Step {
    void run() throws IOException;
  }

  Gateway(Path directory) throws IOException {
    scheme = new Scheme(directory.resolve("gateway.properties"));
    ledger = scheme.connect();
    home = Spool.open(directory);
    in = Spool.open(home.path("in"));
    out = Spool.open(home.path("out"));
    bad = Spool.open(home.path("bad"));
    payments = Spool.open(home.path("payments"));
  }

  /** Sends one of the bank's messages to the ledger. */
  abstract void send(byte[] message) throws IOException;

  /** Handles some accepted transfers from the feed, in order. */
  abstract void receive(List<Entry> entries) throws IOException;

  /** Runs until the process ends. */
  final void run() throws IOException, InterruptedException {
    Thread.setDefaultUncaughtExceptionHandler(
        (thread, error) -> {
          error.printStackTrace();
          Runtime.getRuntime().halt(1);
        });
    new Thread(() -> persist(this::follow)).start();
    System.out.println("ready");

    var senders = Executors.newFixedThreadPool(SENDERS);
    Set<Path> inProgress = ConcurrentHashMap.newKeySet();
    while (true) {
      for (Path file : in.messages()) {
        if (inProgress.add(file)) {
          senders.execute(
              () -> {
                persist(() -> take(file));
                inProgress.remove(file);
              });
        }
      }
      Thread.sleep(POLL_MILLIS);
    }
  }

  /** Repeats a step until the ledger answers. Silence is never taken for a refusal. */
  static void persist(Step step) {
    try {
      while (true) {
        try {
          step.run();
          return;
        } catch (MendlogException.Unavailable | MendlogException.OutcomeUnknown silence) {
          System.err.println("trying again: " + silence.getMessage());
          Thread.sleep(RETRY_MILLIS);
        }
      }
    } catch (IOException | InterruptedException fatal) {
      throw new IllegalStateException(fatal);
    }
  }

  /** An ID that is the same whenever the same thing is sent again. */
  static UUID idFor(String what) {
    return UUID.nameUUIDFromBytes(what.getBytes(UTF_8));
  }

  /** Makes a transfer. A refusal is reported in a pacs.002, and success is left to the feed. */
  final void pay(Transfer transfer, Messages.Subject subject) throws IOException {
    try {
      Client.await(ledger.pay(transfer));
    } catch (MendlogException.Refused refused) {
      long position = refused.receipt().position();
      String reason = reasonFor(refused.outcome());
      report(transfer.id(), Messages.writeStatus(subject, position, Instant.now(), reason));
    }
  }

  /** Gives the bank the pacs.002 for one of its own messages. */
  final void report(UUID id, byte[] status) throws IOException {
    out.put(id + ".pacs.002.xml", status);
  }

  private static String reasonFor(Outcome outcome) {
    return switch (outcome) {
      case DEADLINE_PASSED -> "TM01";
      case PAYEE_SIGNED_OFF -> "AB08";
      case INSUFFICIENT_FUNDS, NET_DEBIT_CAP_EXCEEDED -> "AM23";
      case RETURN_EXCEEDS_ORIGINAL -> "AM09";
      default -> "MS03";
    };
  }

  private void take(Path file) throws IOException {
    // The directory may have been listed just before another thread finished with this file.
    if (!Files.isRegularFile(file)) {
      return;
    }
    try {
      BadMessage.require(Files.size(file) <= MAX_MESSAGE_BYTES, "it is over 4,096 bytes");
      send(Files.readAllBytes(file));
      Files.delete(file);
    } catch (BadMessage
        | MendlogException.Invalid
        | MendlogException.NotFound
        | MendlogException.Precondition
        | MendlogException.IdConflict
        | MendlogException.TooOld problem) {
      // An earlier message with this UETR may have been paid, so a rejection could mislead.
      String name = file.getFileName().toString();
      bad.put(name + ".why", (problem.getMessage() + "\n").getBytes(UTF_8));
      Files.move(file, bad.path(name), StandardCopyOption.ATOMIC_MOVE);
    }
  }

  private void follow() throws IOException {
    var cursor = Feed.Cursor.START;
    if (Files.exists(home.path("cursor"))) {
      String[] stored = Files.readString(home.path("cursor")).split(" ");
      cursor = new Feed.Cursor(Long.parseLong(stored[0]), Long.parseLong(stored[1]));
    }
    try (Feed feed = ledger.feed(Feed.Query.after(cursor).follow())) {
      for (Feed.Page page : feed) {
        var transfers = page.entries().stream().filter(entry -> entry.transfer().isPresent());
        receive(transfers.filter(Entry::accepted).toList());
        if (!page.cursor().equals(cursor)) {
          cursor = page.cursor();
          home.put("cursor", (cursor.position() + " " + cursor.incarnation()).getBytes(UTF_8));
        }
      }
    }
  }
}
