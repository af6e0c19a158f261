package io.mendlog.examples;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.mendlog.client.Entry;
import io.mendlog.client.Returnable;
import io.mendlog.client.Transfer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;

/** The payer's gateway: a pacs.008 goes in, and a pacs.002 comes out, and later any pacs.004. */
public final class Payer extends Gateway {
  private Payer(Path directory) throws IOException {
    super(directory);
  }

  /** Runs the gateway in the directory that the one argument names. */
  public static void main(String[] arguments) throws IOException, InterruptedException {
    new Payer(Path.of(arguments[0])).run();
  }

  /** Moves each pacs.008 that is stored under its UETR alone, as before {@code sent/} existed. */
  @Override
  void start() throws IOException {
    for (Path file : payments.files(".xml")) {
      String name = file.getFileName().toString();
      if (name.matches("[^.]+\\.xml")) {
        byte[] message = Files.readAllBytes(file);
        sent.putOnce(name, message);
        try {
          payments.putOnce(nameOfHold(holdFor(Messages.readPayment(message, scheme))), message);
        } catch (BadMessage unusable) {
          System.err.println(file + " will get no pacs.002: " + unusable.getMessage());
        }
        Files.delete(file);
      }
    }
  }

  @Override
  void send(byte[] message) throws IOException, InterruptedException {
    Messages.Payment payment = Messages.readPayment(message, scheme);
    Transfer hold = holdFor(payment).withAttachment(message);
    pay(hold, payment.describing(hold).subject());
  }

  @Override
  Transfer toCancel(byte[] message) {
    return holdFor(Messages.readPayment(message, scheme)).withAttachment(message);
  }

  private Transfer holdFor(Messages.Payment payment) {
    long payee = payment.payee().account();
    return Transfer.firmHold(scheme.self.account(), payee, payment.amount(), scheme.timeout)
        .withIdAndOriginalDate(payment.subject().uetr(), payment.date())
        .withReference(payment.subject().endToEndId());
  }

  @Override
  void receive(List<Entry> entries, long incarnation) throws IOException {
    for (Entry entry : entries) {
      Transfer transfer = entry.transfer().orElseThrow();
      if (transfer.debitAccount() == scheme.self.account()) {
        receiveOutgoing(entry, transfer, incarnation);
      } else if (transfer.creditAccount() == scheme.self.account()
          && transfer.kind() == Transfer.Kind.RETURN) {
        reportReturn(entry, transfer);
      }
    }
  }

  private void receiveOutgoing(Entry entry, Transfer made, long incarnation) throws IOException {
    UUID uetr = made.holdId().orElse(made.id());
    if (entry.payment().isPresent()) {
      payments.put(entry.position() + ".uetr", uetr.toString().getBytes(UTF_8));
    }
    if (made.kind() == Transfer.Kind.HOLD) {
      // Every hold is recorded, so that its result is not taken for an earlier one's with its ID.
      byte[] message = made.firm() && isOwn(entry) ? made.attachment().toByteArray() : new byte[0];
      payments.put(nameOfHold(made), message);
      if (isOwn(entry)) {
        sent.putOnce(uetr + ".xml", message);
      }
    } else if (made.holdId().isPresent()) {
      reportResult(entry, made, uetr, incarnation);
    }
  }

  /**
   * Reports the entry that closed a hold. A refused post closes nothing, and so is no result. The
   * payee's pacs.002 is passed on only if it says the same as the ledger.
   */
  private void reportResult(Entry entry, Transfer closing, UUID uetr, long incarnation)
      throws IOException {
    byte[] ours = payments.get(nameOfHold(closing)).orElse(new byte[0]);
    if (ours.length == 0) {
      System.err.println("entry " + entry.position() + " closes a hold that had no pacs.008");
      return;
    }
    boolean isPaid = closing.kind() == Transfer.Kind.POST;
    Messages.Subject subject;
    try {
      Messages.Payment payment = Messages.readPayment(ours, scheme);
      subject = (isPaid ? payment.describing(closing) : payment).subject();
      BadMessage.require(subject.uetr().equals(uetr), "UETR is not the hold's");
    } catch (BadMessage problem) {
      setAside(entry, ours, problem);
      return;
    }
    if (!isPaid && Arrays.equals(ours, sentUnder(uetr))) {
      failures.record(uetr, entry.position(), incarnation);
    }
    String reason = isPaid ? "" : whyRejected(closing);
    byte[] status = closing.attachment().toByteArray();
    try {
      Messages.Status said = Messages.readStatus(status, scheme);
      said.quoted().requirePayment(uetr, closing.amount());
      said.quoted().requireIdsOf(subject);
      BadMessage.require(said.reason().equals(reason), "it is not the ledger's result");
    } catch (BadMessage untrue) {
      status = Messages.writeStatus(subject, label(entry), entry.time(), reason);
    }
    report(uetr, label(entry), status);
  }

  /** Never empty, which would mean a settlement. */
  private static String whyRejected(Transfer closing) {
    if (closing.kind() == Transfer.Kind.EXPIRE) {
      return "AB05";
    }
    return closing.reason().isEmpty() ? "MS03" : closing.reason();
  }

  private void reportReturn(Entry entry, Transfer made) throws IOException {
    // A return may quote the ID of the post, which the payee chose. The position cannot mislead.
    Returnable.Original original = made.original().orElseThrow();
    UUID uetr =
        payments.text(original.position() + ".uetr").map(UUID::fromString).orElse(original.id());
    byte[] message = made.attachment().toByteArray();
    try {
      Messages.Return said = Messages.readReturn(message, scheme).describing(made, uetr);
      byte[] payment = sentUnder(uetr);
      if (payment.length > 0) {
        said.quoted().requireIdsOf(Messages.readPayment(payment, scheme).subject());
      }
    } catch (BadMessage untrue) {
      message = Messages.writeReturn(made, uetr, label(entry), entry.time(), scheme);
    }
    deliver(uetr, entry, "pacs.004", message);
  }

  private byte[] sentUnder(UUID uetr) throws IOException {
    return sent.get(uetr + ".xml").orElse(new byte[0]);
  }
}
