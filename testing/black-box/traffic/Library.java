import static io.mendlog.client.Client.await;

import io.mendlog.client.*;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;

/**
 * Library.java SECONDS: pays through the Java client, and prints what each call said, for `blackbox check --reports`.
 * It takes the cluster and the certificates from the same variables as the `mendlog` command.
 */
public class Library {
  static final Duration DEADLINE = Duration.ofSeconds(2);
  static final long PAYER = 9_030_002;
  static final long PAYEE = 9_040_002;

  record Payment(String reference, long amount) {}

  public static void main(String[] arguments) throws Exception {
    long end = System.nanoTime() + Duration.ofSeconds(Long.parseLong(arguments[0]) - 10).toNanos();
    try (Client client = connect(Duration.ofSeconds(60))) {
      await(client.createAccounts(List.of(
          Account.of(PAYER, 903, "XTS").withOverdraftLimit(1L << 40), Account.of(PAYEE, 904, "XTS"))));
    }
    ThreadLocalRandom random = ThreadLocalRandom.current();
    for (int number = 0; System.nanoTime() < end; ) {
      List<CompletableFuture<Void>> calls = new ArrayList<>();
      // The client is closed while its last payments are in progress.
      try (Client client = connect(DEADLINE)) {
        for (int bursts = random.nextInt(10, 100); bursts > 0 && System.nanoTime() < end; bursts--) {
          Thread.sleep(100);
          for (int i = random.nextInt(1, 20); i > 0; i--) {
            calls.add(pay(client, new Payment("java-" + number++, random.nextInt(1, 1000))));
          }
        }
      }
      CompletableFuture.allOf(calls.toArray(CompletableFuture[]::new)).get(30, TimeUnit.SECONDS);
    }
  }

  static Client connect(Duration deadline) {
    Client.Builder builder = Client.builder(System.getenv("MENDLOG_ADDRESSES").split(",")).deadline(deadline);
    if (System.getenv("MENDLOG_TLS_CA") != null) {
      builder.tls(Tls.fromFiles(file("CA"), file("CERT"), file("KEY")));
    }
    return builder.build();
  }

  static Path file(String name) {
    return Path.of(System.getenv("MENDLOG_TLS_" + name));
  }

  static CompletableFuture<Void> pay(Client client, Payment payment) {
    long began = System.nanoTime();
    Transfer transfer = Transfer.of(PAYER, PAYEE, payment.amount()).withReference(payment.reference());
    return client.pay(transfer).handle((receipt, error) -> {
      if (error == null) {
        report(payment, began, "accepted", receipt.position(), null);
      } else if (error instanceof MendlogException.Precondition) {
        report(payment, began, "fenced", 0, error);
      } else if (error instanceof MendlogException known) {
        report(payment, began, known.mayHaveRun() ? "unknown" : "not run", 0, error);
      } else {
        report(payment, began, "an error that is not documented", 0, error);
      }
      return error;
    }).thenCompose(error -> error instanceof MendlogException.OutcomeUnknown unknown
        ? resolve(client, payment, unknown)
        : CompletableFuture.completedFuture(null));
  }

  static CompletableFuture<Void> resolve(Client client, Payment payment, MendlogException.OutcomeUnknown unknown) {
    long began = System.nanoTime();
    return client.resolve(unknown).handle((receipts, error) -> {
      boolean isAccepted = error == null && receipts.get(0).accepted();
      report(payment, began, isAccepted ? "accepted" : "unknown", isAccepted ? receipts.get(0).position() : 0, error);
      return null;
    });
  }

  static void report(Payment payment, long began, String said, long position, Throwable error) {
    long lateMs = (System.nanoTime() - began) / 1_000_000 - DEADLINE.toMillis();
    System.out.println(String.format(
        "{\"client\":\"java\",\"reference\":\"%s\",\"amount\":%d,\"said\":\"%s\",\"position\":%d,\"late_ms\":%d,\"detail\":\"%s\"}",
        payment.reference(), payment.amount(), said, position, lateMs, error == null ? "" : error.getClass().getSimpleName()));
  }
}
