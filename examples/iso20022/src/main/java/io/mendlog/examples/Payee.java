package io.mendlog.examples;

import io.mendlog.client.Client;
import io.mendlog.client.Control.SetReceiving;
import io.mendlog.client.Entry;
import io.mendlog.client.Sender;
import io.mendlog.client.Transfer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * The payee's gateway. It answers each pacs.008, and gives it to its bank once it has settled. A
 * pacs.004 that goes in is paid back, and a pacs.002 comes out.
 */
public final class Payee extends Gateway {
  private static final Pattern IBAN = Pattern.compile("[A-Z]{2}\\d{2}[A-Z0-9 ]+");

  /** The IBANs of the bank's open accounts. */
  private final Set<String> customers;

  private Payee(Path directory) throws IOException {
    super(directory);
    customers =
        IBAN.matcher(Files.readString(home.path("customers.txt")))
            .results()
            .map(MatchResult::group)
            .map(iban -> iban.replace(" ", ""))
            .collect(Collectors.toSet());
  }

  /** Runs the gateway in the directory that the one argument names. */
  public static void main(String[] arguments) throws IOException, InterruptedException {
    Payee payee = new Payee(Path.of(arguments[0]));
    persist(() -> payee.choose(SetReceiving.ofFirmOnly(true), SetReceiving.ofSignedOff(false)));
    Runtime.getRuntime()
        .addShutdownHook(new Thread(() -> payee.choose(SetReceiving.ofSignedOff(true))));
    payee.run();
  }

  private void choose(SetReceiving... choices) {
    Client.await(ledger.applyControls(List.of(choices))).forEach(it -> it.orThrow());
  }

  @Override
  void receive(List<Entry> entries) throws IOException {
    List<CompletableFuture<?>> answers = new ArrayList<>();
    for (Entry entry : entries) {
      Transfer transfer = entry.transfer().orElseThrow();
      boolean isIncoming = transfer.creditAccount() == scheme.self.account();
      if (isIncoming && transfer.firm()) {
        payments.put(nameOf(transfer.id(), transfer), transfer.attachment().toByteArray());
        answers.add(ledger.submit(List.of(answer(entry, transfer))));
      } else if (isIncoming && transfer.kind() == Transfer.Kind.POST) {
        credit(entry, transfer);
      } else if (!isIncoming && transfer.kind() == Transfer.Kind.RETURN) {
        confirmReturn(entry, transfer);
      }
    }
    // The outcomes do not matter here. An answer that came too late is refused, and the customer is
    // credited only for a post that the feed shows as accepted.
    answers.forEach(Client::await);
  }

  /** The post or the void that answers a hold, with a pacs.002. */
  private Transfer answer(Entry entry, Transfer hold) {
    Transfer answer;
    try {
      Messages.Payment payment = Messages.readPayment(hold.attachment().toByteArray(), scheme);
      BadMessage.require(
          payment.subject().uetr().equals(hold.id()) && payment.amount() == hold.amount(),
          "the message does not describe its hold");
      String reason = screen(payment);
      answer =
          (reason.isEmpty() ? hold.post() : hold.voidHold().withReason(reason))
              .withAttachment(
                  Messages.writeStatus(payment.subject(), entry.position(), entry.time(), reason));
    } catch (BadMessage problem) {
      System.err.println("rejecting " + hold.id() + ": " + problem.getMessage());
      answer = hold.voidHold().withReason("FF01");
    }
    return answer.withId(idFor("answer " + nameOf(hold.id(), hold) + entry.time()), entry.time());
  }

  /** Why the bank rejects a payment, or nothing. A real bank checks for fraud and sanctions here. */
  private String screen(Messages.Payment payment) {
    return customers.contains(payment.payeeIban()) ? "" : "AC01";
  }

  private void credit(Entry entry, Transfer post) throws IOException {
    UUID uetr = post.holdId().orElseThrow();
    Path payment = payments.path(nameOf(uetr, post));
    if (Files.exists(payment)) {
      out.put(uetr + "." + entry.position() + ".pacs.008.xml", Files.readAllBytes(payment));
    } else {
      System.err.println("entry " + entry.position() + " posts a hold that was not firm");
    }
  }

  @Override
  void send(byte[] message) throws IOException {
    Messages.Return wanted = Messages.readReturn(message, scheme);
    UUID uetr = wanted.subject().uetr();
    int payer = scheme.member(wanted.payerBic()).bank();
    Transfer transfer =
        Client.await(ledger.returnable(Sender.bank(payer), uetr, wanted.paymentDate()))
            .payBack(wanted.amount())
            .withId(idFor("return " + payer + " " + uetr + " " + wanted.id()), wanted.date())
            .withReason(wanted.reason())
            .withAttachment(message);
    pay(transfer, wanted.subject());
  }

  private void confirmReturn(Entry entry, Transfer made) throws IOException {
    try {
      var subject = Messages.readReturn(made.attachment().toByteArray(), scheme).subject();
      report(made.id(), Messages.writeStatus(subject, entry.position(), entry.time(), ""));
    } catch (BadMessage absent) {
      System.err.println("entry " + entry.position() + " is a return that had no pacs.004");
    }
  }

  /** Each payer has its own UETRs, so the name includes the payer's account. */
  private static String nameOf(UUID uetr, Transfer transfer) {
    return uetr + "." + Long.toUnsignedString(transfer.debitAccount()) + ".xml";
  }
}
