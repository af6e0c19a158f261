package io.mendlog.examples;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import io.mendlog.client.Client;
import io.mendlog.client.Entry;
import io.mendlog.client.Feed;
import io.mendlog.client.MendlogException;
import io.mendlog.client.Outcome;
import io.mendlog.client.Receipt;
import io.mendlog.client.Transfer;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.FileLock;
import java.nio.file.AccessDeniedException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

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
  private static final int MAX_FILE_BYTES = 65_536;
  private static final int POLL_MILLIS = 10;
  private static final int RETRY_MILLIS = 500;
  private static final Pattern UNDO_AFTER = Pattern.compile("you read after position (\\d+)");

  final Scheme scheme;
  final Client ledger;
  final Spool home;
  final Outbox out;
  final Rejects bad;
  final Progress progress;
  final Failures failures;
  final Reconciliation reconciliation;

  /** The pacs.008 of each hold, as the ledger accepted it. */
  final Spool payments;

  /**
   * The one message that may be sent under each transfer ID. The ledger may forget an ID after its
   * window, and would then pay it again under a new date.
   */
  final Spool sent;

  private final Spool in;

  /** Held until the process ends. Two processes would each move the cursor, and sign the bank off. */
  private final FileLock homeLock;

  /** Messages with the same ID take the same lock, and so are sent one at a time. */
  private final Object[] locks = Stream.generate(Object::new).limit(32 * SENDERS).toArray();

  /** A step that is safe to repeat. */
  interface Step {
    void run() throws IOException, InterruptedException;
  }

  Gateway(Path directory) throws IOException {
    scheme = new Scheme(directory.resolve("gateway.properties"));
    home = Spool.open(directory);
    homeLock = FileChannel.open(home.path("lock"), CREATE, WRITE).tryLock();
    if (homeLock == null) {
      throw new IOException("another gateway is running in " + directory + ": stop it first");
    }
    ledger = scheme.connect();
    in = Spool.open(home.path("in"));
    out =
        new Outbox(
            Spool.open(home.path("out")),
            Spool.open(home.path("told")),
            Spool.open(home.path("given-up")));
    bad = new Rejects(Spool.open(home.path("bad")));
    sent = Spool.open(home.path("sent"));
    progress = new Progress(home, ledger);
    payments = Spool.open(home.path("payments"));
    failures = new Failures(Spool.open(home.path("failed")));
    reconciliation = new Reconciliation(this);
  }

  /** Sends one of the bank's messages to the ledger. */
  abstract void send(byte[] message) throws IOException, InterruptedException;

  /** The transfer that uses up the ID of a message which was sent, and failed. */
  abstract Transfer toCancel(byte[] message) throws IOException;

  /** Handles some accepted transfers from the feed of an incarnation, in order. */
  abstract void receive(List<Entry> entries, long incarnation) throws IOException;

  /** Does what must be done before the gateway is ready. */
  void start() throws IOException {}

  /** Is called when the feed shows that an account of the bank has been opened. */
  void onAccountOpened() {}

  /** Is called after a restore, once transfers may name the new incarnation. */
  void onReconciled() {}

  /** Runs until the process ends. */
  final void run() throws IOException, InterruptedException {
    Thread.setDefaultUncaughtExceptionHandler(
        (thread, error) -> {
          error.printStackTrace();
          Runtime.getRuntime().halt(1);
        });
    Messages.load();
    persist(() -> scheme.checkAgainst(ledger));
    start();
    System.out.println("ready");
    persistUnlessStale(progress::check);
    new Thread(() -> persistUnlessStale(this::follow)).start();

    var senders = Executors.newFixedThreadPool(SENDERS);
    Set<Path> inProgress = ConcurrentHashMap.newKeySet();
    while (true) {
      for (Path file : in.files(".xml")) {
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

  /** Repeats a step until the ledger answers it. Neither silence nor a fence is a refusal. */
  static void persist(Step step) {
    try {
      while (true) {
        try {
          step.run();
          return;
        } catch (MendlogException.Unavailable | MendlogException.OutcomeUnknown | Waiting notYet) {
          pause(notYet.getMessage());
        }
      }
    } catch (IOException | InterruptedException fatal) {
      throw new IllegalStateException(fatal);
    }
  }

  static void pause(String why) throws InterruptedException {
    System.err.println("trying again: " + why);
    Thread.sleep(RETRY_MILLIS);
  }

  /** The answer to some transfers. Throws {@link Waiting} if the ledger would not yet run them. */
  static List<Receipt> await(CompletableFuture<List<Receipt>> submitted) {
    try {
      return Client.await(submitted);
    } catch (MendlogException.Precondition fenced) {
      throw new Waiting(fenced.getMessage());
    }
  }

  /** Like {@link #persist}, and records what a restore has given up if that stops the gateway. */
  final void persistUnlessStale(Step step) {
    try {
      persist(step);
    } catch (MendlogException.StaleCursor stale) {
      // The bank undoes all that follows the position in the message, even an entry that was kept.
      Matcher named = UNDO_AFTER.matcher(stale.getMessage());
      long vouchedFor = named.find() ? Long.parseLong(named.group(1)) : Long.MAX_VALUE;
      try {
        persist(() -> out.noteGivenUp(0, it -> it.position() <= vouchedFor && stands(it)));
      } catch (RuntimeException unrecorded) {
        stale.addSuppressed(unrecorded);
      }
      throw stale;
    }
  }

  /** An ID that is the same whenever the same thing is sent again. */
  static UUID idFor(String what) {
    return UUID.nameUUIDFromBytes(what.getBytes(UTF_8));
  }

  /** Makes a transfer. A refusal is reported in a pacs.002, and success is left to the feed. */
  final void pay(Transfer transfer, Messages.Subject subject)
      throws IOException, InterruptedException {
    BadMessage.require(transfer.amount() >= 1, "the amount must be at least 1 minor unit");
    UUID id = transfer.id();
    String name = id + ".xml";
    synchronized (locks[Math.floorMod(id.hashCode(), locks.length)]) {
      // These are read in the opposite order to that in which the feed's thread writes them.
      boolean isAnswered = out.has(id.toString(), "pacs.002");
      boolean isFirst = !sent.has(name);
      BadMessage.require(
          !(isFirst && failures.has(id)), "the bank has withdrawn it, in " + failures.fileOf(id));
      BadMessage.require(
          !(isFirst && isAnswered) && sent.putOnce(name, transfer.attachment().toByteArray()),
          "its UETR or RtrId is already used by another message, which may have been paid");
      try {
        submit(transfer, subject);
      } catch (MendlogException.Invalid neverRan) {
        // No earlier attempt can have run either, so a corrected message may have the ID.
        if (isFirst) {
          Files.delete(sent.path(name));
        }
        throw neverRan;
      }
    }
  }

  /** Acts on the ledger's decision, once a restore could not give it up unnoticed. */
  private void submit(Transfer transfer, Messages.Subject subject)
      throws IOException, InterruptedException {
    long incarnation = reconciliation.incarnation();
    Receipt receipt = await(ledger.inIncarnation(incarnation).submit(List.of(transfer))).get(0);
    long position = receipt.position();
    if (!progress.awaitBegun(position, incarnation)) {
      throw new Waiting("the feed is in another incarnation");
    }
    if (Reconciliation.isFailure(receipt)) {
      failures.record(transfer.id(), position, incarnation);
    }
    try {
      receipt.orThrow();
    } catch (MendlogException.Refused refused) {
      // The feed may hide a refusal that the operator got first.
      String label = entryAt(position, incarnation).map(Gateway::label).orElse("" + position);
      String reason = reasonFor(refused.outcome());
      report(transfer.id(), label, Messages.writeStatus(subject, label, Instant.now(), reason));
      return;
    }
    // The feed answers only this bank's entries, and a repeat may have found the operator's.
    BadMessage.require(
        !receipt.earlier() || entryAt(position, incarnation).stream().allMatch(this::isOwn),
        "the operator has already sent it, as entry %s, so it may have been paid"
            .formatted(position));
  }

  final Optional<Entry> entryAt(long position, long incarnation) {
    var before = new Feed.Cursor(position - 1, incarnation);
    try (Feed feed = ledger.feed(Feed.Query.after(before).through(position))) {
      for (Feed.Page page : feed) {
        if (!page.entries().isEmpty()) {
          return Optional.of(page.entries().get(0));
        }
      }
    }
    return Optional.empty();
  }

  /** Whether the ledger's present log has an entry. */
  private boolean stands(Label label) {
    var query = Feed.Query.after(Feed.Cursor.START).since(label.time()).until(label.time());
    try (Feed feed = ledger.feed(query)) {
      for (Feed.Page page : feed) {
        if (page.entries().stream().map(Label::of).anyMatch(label::equals)) {
          return true;
        }
      }
    }
    return false;
  }

  static String label(Entry entry) {
    return Label.of(entry).toString();
  }

  /** Gives the bank the pacs.002 for one of its own messages, which the labelled entry decided. */
  final void report(UUID id, String label, byte[] status) throws IOException {
    byte[] bare = Envelope.remove(status);
    out.deliver(id.toString(), "pacs.002", label, bare, other -> !agree(bare, other));
  }

  private boolean agree(byte[] status, byte[] other) {
    try {
      String reason = Messages.readStatus(status, scheme).reason();
      return reason.equals(Messages.readStatus(other, scheme).reason());
    } catch (BadMessage unreadable) {
      return false;
    }
  }

  /**
   * Gives the bank the message that tells it to credit a customer. Another bank's envelope is left
   * off, since nothing in it has been checked.
   */
  final void deliver(UUID uetr, Entry entry, String kind, byte[] message) throws IOException {
    byte[] bare = Envelope.remove(message);
    out.deliver(uetr + "." + entry.position(), kind, label(entry), bare, other -> false);
  }

  /** Sets aside a message from the feed that cannot be used, with what its entry really did. */
  final void setAside(Entry entry, byte[] message, BadMessage problem) throws IOException {
    Transfer made = entry.transfer().orElseThrow();
    String why =
        "entry %s is a %s of %s %s from account %s to %s, but its message cannot be used: %s"
            .formatted(
                entry.position(),
                made.kind(),
                scheme.currency,
                scheme.decimal(made.amount()),
                Long.toUnsignedString(made.debitAccount()),
                Long.toUnsignedString(made.creditAccount()),
                problem.getMessage());
    bad.keep(made.holdId().orElse(made.id()) + "." + label(entry) + ".xml", message, why);
  }

  /** Whether this bank sent an entry. Other senders have IDs of their own. */
  final boolean isOwn(Entry entry) {
    return entry.senderBank().equals(OptionalInt.of(scheme.self.bank()));
  }

  /** A hold's name in {@link #payments}. Only its ID and its accounts together identify it. */
  final String nameOfHold(Transfer made) {
    boolean isOutgoing = made.debitAccount() == scheme.self.account();
    long other = isOutgoing ? made.creditAccount() : made.debitAccount();
    return nameOfHold(made.holdId().orElse(made.id()), other);
  }

  static String nameOfHold(UUID id, long otherAccount) {
    return id + "." + Long.toUnsignedString(otherAccount) + ".xml";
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

  private void take(Path file) throws IOException, InterruptedException {
    try {
      send(read(file));
      Files.deleteIfExists(file);
    } catch (BadMessage
        | MendlogException.Invalid
        | MendlogException.NotFound
        | MendlogException.Precondition
        | MendlogException.IdConflict
        | MendlogException.TooOld problem) {
      // The directory may have been listed just before another thread finished with this file.
      if (Files.exists(file, LinkOption.NOFOLLOW_LINKS)) {
        // An earlier message with this UETR may have been paid, so a rejection could mislead.
        bad.move(file, problem.getMessage());
      }
    }
  }

  private static byte[] read(Path file) throws IOException {
    BadMessage.require(Files.isRegularFile(file), "it is not a regular file");
    try {
      BadMessage.require(
          Files.size(file) <= MAX_FILE_BYTES,
          "it is over 65,536 bytes: a message may have 4,096, and its envelope the rest");
      byte[] message = Envelope.remove(Files.readAllBytes(file));
      BadMessage.require(message.length <= MAX_MESSAGE_BYTES, "the message is over 4,096 bytes");
      return message;
    } catch (AccessDeniedException | NoSuchFileException unreadable) {
      throw new BadMessage("it cannot be read: " + unreadable);
    }
  }

  private void follow() throws IOException, InterruptedException {
    try (Feed feed = ledger.feed(Feed.Query.after(progress.finished()).follow())) {
      for (Feed.Page page : feed) {
        long incarnation = page.cursor().incarnation();
        if (incarnation != progress.begun().incarnation()) {
          progress.check();
          out.noteGivenUp(progress.begun().position(), this::stands);
          out.retireGivenUp(progress.begun().position());
        }
        if (incarnation != reconciliation.incarnation()) {
          reconciliation.run(incarnation);
          onReconciled();
        }
        progress.begin(page.cursor());
        if (page.entries().stream().anyMatch(entry -> entry.account().isPresent())) {
          onAccountOpened();
        }
        var transfers = page.entries().stream().filter(entry -> entry.transfer().isPresent());
        receive(transfers.filter(Entry::accepted).toList(), incarnation);
        progress.finish(page.cursor());
      }
    }
  }
}
