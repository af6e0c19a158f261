package io.mendlog.examples;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.mendlog.client.Client;
import io.mendlog.client.Entry;
import io.mendlog.client.Hold;
import io.mendlog.client.MendlogException;
import io.mendlog.client.Receipt;
import io.mendlog.client.Sender;
import io.mendlog.client.Transfer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.regex.Pattern;

/**
 * The payee's gateway. It answers each pacs.008, and gives it to its bank once it has settled. A
 * pacs.004 that goes in is paid back, and a pacs.002 comes out.
 */
public final class Payee extends Gateway {
  private static final int HOLDS_PER_PAGE = 100;
  private static final Pattern IBAN = Pattern.compile("[A-Z]{2}\\d{2}[a-zA-Z0-9]{1,30}");

  /** What an editor or a spreadsheet may put around an IBAN, or between its groups. */
  private static final Pattern PADDING = Pattern.compile("[\\h\\uFEFF\"]|[,;]+$");

  /** The IBANs of the bank's open accounts. */
  private final Set<String> customers;

  private final Presence presence;

  /** Has a permit whenever a hold that the feed has passed may still need its answer. */
  private final Semaphore unanswered = new Semaphore(1);

  /** The end of the last page in which an answer was fenced. That page may be unfinished. */
  private volatile long fencedThrough;

  private Payee(Path directory) throws IOException {
    super(directory);
    presence = new Presence(ledger, scheme.self.account(), Spool.open(home.path("sign-offs")));
    customers = readCustomers(home.path("customers.txt"));
  }

  private static Set<String> readCustomers(Path file) throws IOException {
    Set<String> ibans = new HashSet<>();
    for (String line : new String(Files.readAllBytes(file), UTF_8).lines().toList()) {
      String iban = PADDING.matcher(line).replaceAll("").split("#", 2)[0];
      if (IBAN.matcher(iban).matches()) {
        ibans.add(iban.toUpperCase(Locale.ROOT));
      } else if (!iban.isEmpty()) {
        throw new IOException(
            file + " must be UTF-8, with one IBAN or a # comment on each line, but has: " + line);
      }
    }
    return ibans;
  }

  /** Runs the gateway in the directory that the one argument names. */
  public static void main(String[] arguments) throws IOException, InterruptedException {
    new Payee(Path.of(arguments[0])).run();
  }

  @Override
  void start() {
    // A gateway that cannot follow its feed would answer no hold, so it must not sign on.
    persistUnlessStale(progress::check);
    presence.start();
    new Thread(() -> persist(this::answerLate)).start();
  }

  @Override
  void onAccountOpened() {
    presence.readAccounts();
  }

  @Override
  void onReconciled() {
    unanswered.release();
  }

  /**
   * Answers the holds whose answers a restore has given up or fenced. A post may wait for its
   * payer's mark, and that mark for a void, so no answer may hold up another, or the feed. A client
   * merges concurrent transfers into one request, which is fenced whole, so these have their own.
   */
  private void answerLate() throws InterruptedException {
    try (Client alone = scheme.connect()) {
      while (true) {
        unanswered.acquire();
        unanswered.drainPermits();
        persistUnlessStale(() -> answerOpenHolds(alone));
      }
    }
  }

  private void answerOpenHolds(Client alone) throws IOException {
    long incarnation = reconciliation.incarnation();
    var passed = progress.finished();
    if (passed.incarnation() != incarnation) {
      throw new Waiting("the feed is in another incarnation");
    }
    long through = Math.max(passed.position(), fencedThrough);
    Waiting fenced = null;
    var first = Hold.Query.first(HOLDS_PER_PAGE).incoming().withoutReferences();
    List<Hold> holds = Client.await(ledger.openHolds(first));
    while (!holds.isEmpty()) {
      for (Hold hold : holds) {
        boolean isOurs = hold.firm() && hold.creditAccount() == scheme.self.account();
        if (isOurs && hold.position() <= through) {
          Entry entry = entryAt(hold.position(), incarnation).orElseThrow();
          Transfer answer = answer(entry, entry.transfer().orElseThrow());
          try {
            await(alone.inIncarnation(incarnation).submit(List.of(answer)));
          } catch (Waiting notYet) {
            fenced = notYet;
          }
        }
      }
      holds = Client.await(ledger.openHolds(first.after(holds.get(holds.size() - 1))));
    }
    if (fenced != null) {
      throw fenced;
    }
  }

  @Override
  void receive(List<Entry> entries, long incarnation) throws IOException {
    List<CompletableFuture<List<Receipt>>> answers = new ArrayList<>();
    for (Entry entry : entries) {
      Transfer transfer = entry.transfer().orElseThrow();
      boolean isIncoming = transfer.creditAccount() == scheme.self.account();
      boolean isOutgoing = transfer.debitAccount() == scheme.self.account();
      if (isIncoming && transfer.kind() == Transfer.Kind.HOLD) {
        // Every hold is recorded, so that its post is not taken for an earlier one's with its ID.
        payments.put(nameOfHold(transfer), transfer.attachment().toByteArray());
        if (transfer.firm()) {
          answers.add(ledger.inIncarnation(incarnation).submit(List.of(answer(entry, transfer))));
        }
      } else if (isIncoming && transfer.kind() == Transfer.Kind.POST) {
        credit(entry, transfer);
      } else if (isOutgoing && transfer.kind() == Transfer.Kind.RETURN) {
        confirmReturn(entry, transfer);
      }
    }
    // The outcomes do not matter here. A refused post leaves its hold open until it expires, and the
    // customer is credited only for a post that the feed shows as accepted.
    boolean isFenced = false;
    for (var answer : answers) {
      try {
        await(answer);
      } catch (Waiting fenced) {
        isFenced = true;
      }
    }
    if (isFenced) {
      fencedThrough = entries.get(entries.size() - 1).position();
      unanswered.release();
    }
  }

  /** The post or the void that answers a hold, with a pacs.002. */
  private Transfer answer(Entry entry, Transfer hold) throws IOException {
    // A rejection is final, even if a restore gives it up: the payer may have paid again since.
    String rejection = label(entry) + ".rejected";
    Transfer answer;
    try {
      Messages.Payment payment =
          Messages.readPayment(hold.attachment().toByteArray(), scheme).describing(hold);
      String reason = payments.text(rejection).orElse(screen(payment));
      if (!reason.isEmpty()) {
        payments.putOnce(rejection, reason.getBytes(UTF_8));
      }
      answer =
          (reason.isEmpty() ? hold.post() : hold.voidHold().withReason(reason))
              .withAttachment(
                  Messages.writeStatus(payment.subject(), label(entry), entry.time(), reason));
    } catch (BadMessage problem) {
      System.err.println("rejecting " + hold.id() + ": " + problem.getMessage());
      payments.putOnce(rejection, "FF01".getBytes(UTF_8));
      answer = hold.voidHold().withReason("FF01");
    }
    return answer.withId(answerId(entry, hold), entry.time());
  }

  /** A version 7 ID with the hold's time in it, so that the ledger need not keep it for good. */
  private UUID answerId(Entry entry, Transfer hold) {
    UUID hash = idFor("answer " + nameOfHold(hold) + entry.time());
    long high = entry.time().toEpochMilli() << 16 | 0x7000 | hash.getMostSignificantBits() & 0xfff;
    return new UUID(high, hash.getLeastSignificantBits());
  }

  /** Why the bank rejects a payment, or nothing. A real bank checks for fraud and sanctions here. */
  private String screen(Messages.Payment payment) {
    return customers.contains(payment.payeeIban()) ? "" : "AC01";
  }

  /** The message is checked again, since the operator may have made the post. */
  private void credit(Entry entry, Transfer post) throws IOException {
    byte[] message = payments.get(nameOfHold(post)).orElse(new byte[0]);
    try {
      Messages.Payment payment = Messages.readPayment(message, scheme).describing(post);
      deliver(payment.subject().uetr(), entry, "pacs.008", message);
    } catch (BadMessage problem) {
      setAside(entry, message, problem);
    }
  }

  @Override
  void send(byte[] message) throws IOException, InterruptedException {
    Messages.Return wanted = Messages.readReturn(message, scheme);
    Transfer transfer = returnFor(wanted).withAttachment(message);
    BadMessage.require(
        transfer.debitAccount() == scheme.self.account(),
        "that payment was not made to this gateway's account");
    pay(transfer, wanted.describing(transfer, originalId(transfer)).subject());
  }

  @Override
  Transfer toCancel(byte[] message) throws IOException {
    Messages.Return failed = Messages.readReturn(message, scheme);
    try {
      return returnFor(failed).withAttachment(message);
    } catch (MendlogException.NotFound | MendlogException.Precondition lost) {
      // The payment may come back, so another transfer must use up the return's ID.
      Scheme.Member payer = payerOf(failed);
      return named(Transfer.of(scheme.self.account(), payer.account(), 1), failed, payer);
    }
  }

  private Transfer returnFor(Messages.Return wanted) throws IOException {
    UUID uetr = wanted.subject().uetr();
    Scheme.Member payer = payerOf(wanted);
    Optional<Instant> given = wanted.paymentDate();
    Instant paymentDate = given.isPresent() ? given.get() : dateOf(uetr, payer);
    var payment = Client.await(ledger.returnable(Sender.bank(payer.bank()), uetr, paymentDate));
    return named(payment.payBack(wanted.amount()), wanted, payer).withReason(wanted.reason());
  }

  private static Transfer named(Transfer transfer, Messages.Return wanted, Scheme.Member payer) {
    UUID id = idFor("return " + payer.bank() + " " + wanted.subject().uetr() + " " + wanted.id());
    return transfer.withIdAndOriginalDate(id, wanted.date());
  }

  private Scheme.Member payerOf(Messages.Return wanted) {
    return wanted.payer().orElseGet(() -> payerOf(wanted.subject().uetr()));
  }

  /** The member that paid under a UETR, for a return that does not say. */
  private Scheme.Member payerOf(UUID uetr) {
    List<Scheme.Member> payers =
        scheme.members().stream()
            .filter(member -> payments.has(nameOfHold(uetr, member.account())))
            .toList();
    BadMessage.require(
        payers.size() == 1,
        "it needs InstdAgt, since this gateway has had payments with its UETR from %d banks"
            .formatted(payers.size()));
    return payers.get(0);
  }

  /** The date of a member's payment, for a return that does not say. */
  private Instant dateOf(UUID uetr, Scheme.Member payer) throws IOException {
    byte[] message = payments.get(nameOfHold(uetr, payer.account())).orElse(new byte[0]);
    BadMessage.require(
        message.length > 0,
        "it needs OrgnlIntrBkSttlmDt, since this gateway has had no payment with its UETR");
    return Messages.readPayment(message, scheme).date();
  }

  private void confirmReturn(Entry entry, Transfer made) throws IOException {
    byte[] message = made.attachment().toByteArray();
    if (!isOwn(entry)) {
      setAside(entry, message, new BadMessage("the operator made it, and not this bank"));
      return;
    }
    if (message.length == 0) {
      System.err.println("entry " + entry.position() + " is a return that had no pacs.004");
      return;
    }
    sent.putOnce(made.id() + ".xml", message);
    try {
      var subject =
          Messages.readReturn(message, scheme).describing(made, originalId(made)).subject();
      byte[] status = Messages.writeStatus(subject, label(entry), entry.time(), "");
      report(made.id(), label(entry), status);
    } catch (BadMessage problem) {
      setAside(entry, message, problem);
    }
  }

  private static UUID originalId(Transfer made) {
    return made.original().orElseThrow().id();
  }
}
