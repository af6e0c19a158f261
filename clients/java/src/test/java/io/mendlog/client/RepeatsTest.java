package io.mendlog.client;

import static io.mendlog.v1.Outcome.OUTCOME_ACCEPTED;
import static io.mendlog.v1.Outcome.OUTCOME_DUPLICATE_ID;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;

import io.grpc.Status;
import io.mendlog.v1.Repeat;
import io.mendlog.v1.RepeatKind;
import io.mendlog.v1.WriteResponse;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Merged payments of which one is a repeat, or one that the ledger is not ready for. */
class RepeatsTest {
  private static final Duration PATIENT = Duration.ofSeconds(60);

  private final FakeReplica replica = new FakeReplica();
  private final Client client =
      Client.builder(replica.address())
          .maxInFlight(1)
          .attemptTimeout(PATIENT)
          .deadline(PATIENT)
          .build();

  @AfterEach
  void stop() {
    replica.close();
  }

  @Test
  void aRepeatIsSentAgainUntilItIsExplainedAndDelaysNoOtherPayment() throws Exception {
    client.pay(Transfer.of(1, 2, 1));
    var blocking = replica.next();
    var plain = client.pay(Transfer.of(1, 2, 2));
    var repeated = client.pay(Transfer.of(1, 2, 3));
    blocking.accept();

    // Release 0.5 says nothing of a repeat.
    var answer =
        WriteResponse.newBuilder()
            .setFirstPosition(7)
            .addAllOutcomes(List.of(OUTCOME_ACCEPTED, OUTCOME_DUPLICATE_ID));
    var merged = replica.next();
    merged.answer(answer.build());
    assertEquals(7, Client.await(plain).position());

    var repeat = Repeat.newBuilder().setIndex(1).setKind(RepeatKind.REPEAT_KIND_UNKNOWN);
    replica.next().answer(answer.clone().addRepeats(repeat).build());
    var third = replica.next();
    assertEquals(merged.request(), third.request());
    assertFalse(repeated.isDone());

    repeat.setKind(RepeatKind.REPEAT_KIND_SAME).setFirstOutcome(OUTCOME_ACCEPTED);
    third.answer(answer.addRepeats(repeat.setFirstPosition(3)).build());
    assertEquals(new Receipt(3, Outcome.ACCEPTED, true), Client.await(repeated));
  }

  @Test
  void anAnswerToAnotherRequestIsNoAnswer() throws Exception {
    var right = WriteResponse.newBuilder().setFirstPosition(7).addOutcomes(OUTCOME_ACCEPTED);
    var conflict = Repeat.newBuilder().setKind(RepeatKind.REPEAT_KIND_CONFLICT);
    for (var wrong :
        List.of(
            right.clone().setClientId("0b9d6f3a-8e21-4d7c-b5a4-91c3e7f20d68"),
            right.clone().setRequestNumber(99),
            right.clone().clearOutcomes(),
            right.clone().addOutcomes(OUTCOME_ACCEPTED),
            right.clone().addRepeats(conflict.setIndex(1)),
            right.clone().addRepeats(conflict.setIndex(-1)))) {
      var paid = client.pay(Transfer.of(1, 2, 1));
      replica.next().answer(wrong.build());
      assertThrows(MendlogException.OutcomeUnknown.class, () -> Client.await(paid));
    }
  }

  @Test
  void aRepeatThatIsInDoubtIsNotFinalAndIsNotSentAgain() throws Exception {
    var doubt = Repeat.newBuilder().setKind(RepeatKind.REPEAT_KIND_UNKNOWN).setFirstPosition(3);
    var answer = WriteResponse.newBuilder().addOutcomes(OUTCOME_DUPLICATE_ID).addRepeats(doubt);
    var paid = client.pay(Transfer.of(1, 2, 1));
    replica.next().answer(answer.build());
    assertThrows(MendlogException.Precondition.class, () -> Client.await(paid));
  }

  @Test
  void aReplicaThatWouldIgnoreAFieldIsNotSentIt() throws Exception {
    replica.version = "0.4.0 (abc)";
    var attached = client.pay(Transfer.of(1, 2, 1).withAttachment(new byte[] {1}));
    assertThrows(MendlogException.Precondition.class, () -> Client.await(attached));
    var plain = client.pay(Transfer.of(1, 2, 2));
    replica.next().accept();
    assertEquals(2, Client.await(plain).position());
  }

  @Test
  void aPaymentThatTheLedgerIsNotReadyForFailsAlone() throws Exception {
    client.pay(Transfer.of(1, 2, 1));
    var blocking = replica.next();
    var early = client.pay(Transfer.of(1, 2, 2));
    var plain = client.pay(Transfer.of(1, 2, 3));
    blocking.accept();

    for (int requests = 0; requests < 3; requests++) {
      var request = replica.next();
      if (request.amounts().contains(2L)) {
        request.fail(Status.FAILED_PRECONDITION);
      } else {
        request.accept();
      }
    }

    assertThrows(MendlogException.Precondition.class, () -> Client.await(early));
    assertEquals(3, Client.await(plain).position());
  }
}
