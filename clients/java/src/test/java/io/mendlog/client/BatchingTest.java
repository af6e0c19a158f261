package io.mendlog.client;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.grpc.Status;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/**
 * Batching, the window, back-off and retries, against replicas whose every answer the test
 * controls.
 */
@Timeout(60)
class BatchingTest {
  private static final Duration NEVER = Duration.ofHours(1);

  private final FakeReplica first = new FakeReplica();
  private final FakeReplica second = new FakeReplica();

  @AfterEach
  void stopReplicas() {
    first.close();
    second.close();
  }

  /** A client that never times out, so that nothing here depends on the machine's speed. */
  private Client.Builder patient() {
    return Client.builder(first.address(), second.address())
        .inOrder()
        .deadline(NEVER)
        .attemptTimeout(NEVER);
  }

  private static CompletableFuture<Receipt> pay(Client client, long amount) {
    return client.pay(Transfer.of(1, 2, amount));
  }

  /** Returns once the client has handled every earlier call, and has had the chance to send it. */
  private static void settle(Client client) {
    client.transfers(Search.of(UUID.randomUUID())).join();
  }

  private static <E extends MendlogException> E failure(Class<E> type, CompletableFuture<?> call) {
    return assertThrows(type, () -> Client.await(call));
  }

  @Test
  void paymentsThatWaitForTheWindowShareARequestAndGetTheirOwnReceipts() throws Exception {
    Client client = patient().maxInFlight(1).build();
    pay(client, 1);
    var held = first.next();
    var payments = LongStream.range(100, 150).mapToObj(amount -> pay(client, amount)).toList();
    settle(client);
    assertTrue(first.writes.isEmpty());

    held.accept();
    var merged = first.next();
    assertEquals(LongStream.range(100, 150).boxed().toList(), merged.amounts());
    assertEquals(held.request().getClientId(), merged.request().getClientId());
    assertEquals(2, merged.request().getRequestNumber());
    merged.accept();
    assertEquals(
        merged.amounts(), payments.stream().map(payment -> payment.join().position()).toList());
    client.close();
  }

  @Test
  void aPaymentDoesNotWaitBehindAHoldOrAPost() throws Exception {
    Client client = patient().maxInFlight(1).build();
    Transfer hold = Transfer.hold(1, 2, 5, NEVER);
    for (Transfer waiting : List.of(hold, hold.post(5))) {
      client.pay(waiting);
      var held = first.next();
      pay(client, 7);
      var payment = first.writes.poll(30, TimeUnit.SECONDS);
      assertNotNull(payment, "the payment waits too");
      assertEquals(List.of(7L), payment.amounts());
      payment.accept();
      held.accept();
    }
    client.close();
  }

  @Test
  void aCallIsNeverSplitBetweenRequests() throws Exception {
    Client client = patient().maxInFlight(1).build();
    pay(client, 1);
    var held = first.next();
    for (int count : new int[] {6_000, 4_000, 1}) {
      client.submit(Collections.nCopies(count, Transfer.of(1, 2, 5)));
    }
    settle(client);
    held.accept();
    for (int expected : new int[] {10_000, 1}) {
      var request = first.next();
      assertEquals(expected, request.amounts().size());
      request.accept();
    }
    client.close();
  }

  @Test
  void overloadHalvesTheWindowAndRepeatsTheSameRequest() throws Exception {
    Client client = patient().maxInFlight(2).build();
    pay(client, 1);
    var refused = first.next();
    refused.fail(Status.RESOURCE_EXHAUSTED);
    var repeated = first.next();
    assertEquals(refused.request(), repeated.request());

    pay(client, 2);
    settle(client);
    assertTrue(first.writes.isEmpty());
    repeated.accept();
    first.next().accept();
    client.close();
  }

  @Test
  void anErrorSendsTheSameRequestToTheNextReplicaAndTheClientReturnsLater() throws Exception {
    Client client = patient().returnAfter(Duration.ofMillis(30)).build();
    first.lookUps = Status.UNAVAILABLE;
    pay(client, 1);
    var failed = first.next();
    failed.fail(Status.UNAVAILABLE);
    var repeated = second.next();
    assertEquals(failed.request(), repeated.request());
    repeated.accept();

    first.lookUps = Status.OK;
    while (first.writes.isEmpty()) {
      pay(client, 2);
      Optional.ofNullable(second.writes.poll(20, TimeUnit.MILLISECONDS))
          .ifPresent(FakeReplica.Pending::accept);
    }
  }

  /** Bug S433. */
  @Test
  void anOlderReplicasRefusalSaysNothingOfAnEarlierAttempt() throws Exception {
    var refusal =
        Status.INVALID_ARGUMENT.withDescription(
            "Transfer has a field that this replica's release does not know");
    Client client = patient().build();
    var doubtful = pay(client, 1);
    first.next().fail(Status.UNAVAILABLE);
    second.next().fail(refusal);
    assertTrue(failure(MendlogException.class, doubtful).mayHaveRun());

    var unsent = pay(client, 2);
    first.next().fail(refusal);
    failure(MendlogException.Invalid.class, unsent);
    client.close();
  }

  @Test
  void aPaymentThatExpiresInTheQueueIsNeverSent() throws Exception {
    Client client = patient().maxInFlight(1).build();
    pay(client, 1);
    var held = first.next();
    var expired =
        failure(
            MendlogException.Unavailable.class, pay(client.withDeadline(Duration.ofMillis(20)), 2));
    assertFalse(expired.mayHaveRun());

    pay(client, 3);
    held.accept();
    var next = first.next();
    assertEquals(List.of(3L), next.amounts());
    next.accept();
    client.close();
  }

  @Test
  void aPaymentThatAnotherCallerCanResendIsNotSaidNeverToHaveRun() throws Exception {
    Client client = patient().maxInFlight(1).build();
    pay(client, 1);
    var held = first.next();
    var hasty = pay(client.withDeadline(Duration.ofSeconds(3)), 2);
    var patient = pay(client, 3);
    settle(client);
    held.accept();
    var merged = first.next();
    assertEquals(List.of(2L, 3L), merged.amounts());

    var unknown = failure(MendlogException.OutcomeUnknown.class, hasty);
    merged.fail(Status.FAILED_PRECONDITION);
    failure(MendlogException.OutcomeUnknown.class, patient);

    // Only the caller's own payment is sent past a restore's fence.
    var resolved = client.inIncarnation(7).resolve(unknown);
    var alone = first.next();
    assertEquals(List.of(2L), alone.amounts());
    assertEquals(7, alone.request().getIncarnation());
    alone.accept();
    assertTrue(Client.await(resolved).get(0).accepted());
    client.close();
  }

  @Test
  void aFullQueueRefusesPaymentsAtOnce() throws Exception {
    Client client = patient().maxInFlight(1).maxQueued(2).build();
    pay(client, 1);
    var held = first.next();
    pay(client, 2);
    pay(client, 3);
    failure(MendlogException.Unavailable.class, pay(client, 4));

    held.accept();
    var next = first.next();
    assertEquals(List.of(2L, 3L), next.amounts());
    pay(client, 5);
    next.accept();
    first.next().accept();
    client.close();
  }

  @Test
  void aDenialAfterAnAttemptThatMayHaveRunIsUnknownAndEachCallerResolvesItsOwnItems()
      throws Exception {
    Client client = patient().maxInFlight(1).build();
    pay(client, 1);
    var held = first.next();
    var payments = List.of(pay(client, 10), pay(client, 11));
    settle(client);
    held.accept();
    first.next().fail(Status.UNAVAILABLE);
    var denied = second.next();
    denied.fail(Status.PERMISSION_DENIED);

    var unknown = failure(MendlogException.OutcomeUnknown.class, payments.get(1));
    assertTrue(unknown.mayHaveRun());
    var resolved = client.resolve(unknown);
    var repeated = second.next();
    assertEquals(denied.request(), repeated.request());
    repeated.accept();
    assertEquals(List.of(new Receipt(11, Outcome.ACCEPTED, false)), resolved.join());
    client.close();
  }

  @Test
  void aSharedRequestThatTheServerFindsInvalidFailsOnlyTheFaultyPayment() throws Exception {
    Client client = patient().maxInFlight(1).build();
    pay(client, 1);
    var held = first.next();
    var good = pay(client, 2);
    var bad = pay(client, 13);
    settle(client);
    held.accept();
    for (int request = 0; request < 3; request++) {
      var pending = first.next();
      if (pending.amounts().contains(13L)) {
        pending.fail(Status.INVALID_ARGUMENT);
      } else {
        pending.accept();
      }
    }
    assertTrue(good.join().accepted());
    failure(MendlogException.Invalid.class, bad);
    client.close();
  }

  @Test
  void anAnswerThatMayHideAPaymentIsNeverReportedAsARefusal() throws Exception {
    try (Client client = patient().build()) {
      int newerThanThisClient = 999;
      var payment = pay(client, 1);
      first.next().answer(newerThanThisClient);
      failure(MendlogException.OutcomeUnknown.class, payment);
    }
  }

  @Test
  void aCallbackMayWaitForAnotherCall() throws Exception {
    try (Client client = patient().build()) {
      var both = pay(client, 1).thenApply(receipt -> pay(client, 2).join());
      first.next().accept();
      first.next().accept();
      assertEquals(2, both.join().position());
    }
  }

  @Test
  void closingWaitsForWritesInFlightAndRefusesLaterCalls() throws Exception {
    Client client = patient().build();
    var payment = pay(client, 1);
    var held = first.next();
    var closing = CompletableFuture.runAsync(client::close);
    assertThrows(TimeoutException.class, () -> closing.get(100, TimeUnit.MILLISECONDS));
    held.accept();
    closing.join();

    assertTrue(payment.join().accepted());
    failure(MendlogException.Unavailable.class, pay(client, 2));
    failure(MendlogException.Unavailable.class, client.account(1));
    assertThrows(
        MendlogException.Unavailable.class, client.feed(Feed.Query.after(Feed.Cursor.START))::next);
  }
}
