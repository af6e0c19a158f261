package io.mendlog.client;

import static io.mendlog.v1.Outcome.OUTCOME_ACCEPTED;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import io.mendlog.v1.GetTransfersResponse;
import java.time.Duration;
import java.time.Instant;
import java.util.UUID;
import org.junit.jupiter.api.Test;

/** Finding a payment by its ID, once it has left the ID window. */
class FirstIdsTest {
  @Test
  void anIdThatIsKeptIsFoundWhateverDateIsGiven() throws Exception {
    Duration patient = Duration.ofSeconds(60);
    try (var replica = new FakeReplica();
        var client =
            Client.builder(replica.address()).attemptTimeout(patient).deadline(patient).build()) {
      UUID id = UUID.randomUUID();
      Instant now = Instant.now();
      replica.found =
          request -> {
            var found = GetTransfersResponse.newBuilder().setWindowStart(Wire.nanos(now));
            if (request.getIncludeKept()) {
              var entry = found.addEntriesBuilder().setPosition(3).setOutcome(OUTCOME_ACCEPTED);
              entry.getTransferBuilder().setId(id.toString());
            }
            return found.build();
          };
      Instant date = now.minus(Duration.ofDays(5));
      assertEquals(3, Client.await(FirstIds.positionOf(client, Sender.bank(1), id, date)));
    }
  }

  @Test
  void thePositionAtATimeThatHasNotComeIsInvalid() throws Exception {
    try (var replica = new FakeReplica();
        var client = Client.builder(replica.address()).deadline(Duration.ofSeconds(60)).build()) {
      assertEquals(6, Client.await(client.positionAt(Instant.ofEpochSecond(0, 6))));
      Instant future = Instant.ofEpochSecond(0, 7);
      assertThrows(MendlogException.Invalid.class, () -> Client.await(client.positionAt(future)));
      assertEquals(7, Client.await(client.positionSoFar(future)));
    }
  }

  @Test
  void aPaymentThatWasLoggedDaysAfterItsDateIsFoundBesideALaterOne() throws Exception {
    Duration patient = Duration.ofSeconds(60);
    try (var replica = new FakeReplica();
        var client =
            Client.builder(replica.address()).attemptTimeout(patient).deadline(patient).build()) {
      UUID id = UUID.randomUUID();
      Instant now = Instant.now();
      long logged = Wire.nanos(now.minus(Duration.ofDays(2)));
      replica.found =
          request -> {
            var found = GetTransfersResponse.newBuilder().setWindowStart(Wire.nanos(now));
            if (request.getIncludeKept()) {
              var later = found.addEntriesBuilder().setPosition(9).setOutcome(OUTCOME_ACCEPTED);
              later.getTransferBuilder().setId(id.toString()).setCreatedAt(Wire.nanos(now));
            } else if (request.getSince() <= logged && logged <= request.getUntil()) {
              var entry = found.addEntriesBuilder().setPosition(3).setOutcome(OUTCOME_ACCEPTED);
              entry.getTransferBuilder().setId(id.toString());
            }
            return found.build();
          };
      Instant date = now.minus(Duration.ofDays(5));
      assertEquals(3, Client.await(FirstIds.positionOf(client, Sender.bank(1), id, date)));
    }
  }
}
