package io.mendlog.examples;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.mendlog.client.Entry;
import io.mendlog.client.Returnable;
import io.mendlog.client.Transfer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import java.util.function.BooleanSupplier;

/** The payer's gateway: a pacs.008 goes in, and a pacs.002 comes out, and later any pacs.004. */
public final class Payer extends Gateway {
  private Payer(Path directory) throws IOException {
    super(directory);
  }

  /** Runs the gateway in the directory that the one argument names. */
  public static void main(String[] arguments) throws IOException, InterruptedException {
    new Payer(Path.of(arguments[0])).run();
  }

  @Override
  void send(byte[] message) throws IOException {
    Messages.Payment payment = Messages.readPayment(message, scheme);
    long payee = scheme.member(payment.payeeBic()).account();
    Transfer hold =
        Transfer.firmHold(scheme.self.account(), payee, payment.amount(), scheme.timeout)
            .withId(payment.subject().uetr(), payment.date())
            .withReference(payment.subject().endToEndId())
            .withAttachment(message);
    pay(hold, payment.subject());
  }

  @Override
  void receive(List<Entry> entries) throws IOException {
    for (Entry entry : entries) {
      Transfer transfer = entry.transfer().orElseThrow();
      boolean isOutgoing = transfer.debitAccount() == scheme.self.account();
      if (isOutgoing && transfer.firm()) {
        payments.put(transfer.id() + ".xml", transfer.attachment().toByteArray());
      } else if (isOutgoing && transfer.holdId().isPresent()) {
        reportResult(entry, transfer);
      } else if (!isOutgoing && transfer.kind() == Transfer.Kind.RETURN) {
        reportReturn(entry, transfer);
      }
    }
  }

  /** The ledger decides. The payee's pacs.002 is passed on only if it says the same. */
  private void reportResult(Entry entry, Transfer closing) throws IOException {
    UUID uetr = closing.holdId().orElseThrow();
    Path file = payments.path(uetr + ".xml");
    byte[] payment = Files.exists(file) ? Files.readAllBytes(file) : new byte[0];
    if (!passes(() -> Messages.readPayment(payment, scheme).subject().uetr().equals(uetr))) {
      System.err.println("entry " + entry.position() + " closes a hold that had no pacs.008");
      return;
    }
    payments.put(entry.position() + ".uetr", uetr.toString().getBytes(UTF_8));
    String reason = closing.kind() == Transfer.Kind.EXPIRE ? "AB05" : closing.reason();
    byte[] theirs = closing.attachment().toByteArray();
    if (passes(() -> Messages.readStatus(theirs).equals(new Messages.Status(uetr, reason)))) {
      report(uetr, theirs);
    } else {
      Messages.Subject subject = Messages.readPayment(payment, scheme).subject();
      report(uetr, Messages.writeStatus(subject, entry.position(), entry.time(), reason));
    }
  }

  private void reportReturn(Entry entry, Transfer made) throws IOException {
    // A return may quote the ID of the post, which the payee chose. The position cannot mislead.
    Returnable.Original original = made.original().orElseThrow();
    Path known = payments.path(original.position() + ".uetr");
    UUID uetr = Files.exists(known) ? UUID.fromString(Files.readString(known)) : original.id();
    byte[] theirs = made.attachment().toByteArray();
    boolean isTrue =
        passes(
            () -> {
              Messages.Return said = Messages.readReturn(theirs, scheme);
              return said.subject().uetr().equals(uetr) && said.amount() == made.amount();
            });
    out.put(
        uetr + "." + entry.position() + ".pacs.004.xml",
        isTrue ? theirs : Messages.writeReturn(made, entry.position(), entry.time(), scheme));
  }

  /** Whether a message can be read, and passes a test. */
  private static boolean passes(BooleanSupplier test) {
    try {
      return test.getAsBoolean();
    } catch (BadMessage unreadable) {
      return false;
    }
  }
}
