package io.mendlog.client;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A replica of the release before level 4, which drops the fields that it does not know. */
class UpgradesTest {
  @Test
  void anOlderReleaseIsSentNoNewerFieldAndIsNotBelievedAboutPostedHolds() throws Exception {
    Duration patient = Duration.ofSeconds(60);
    try (var replica = new FakeReplica();
        var client =
            Client.builder(replica.address())
                .maxInFlight(1)
                .attemptTimeout(patient)
                .deadline(patient)
                .build()) {
      replica.level = 3;
      Transfer attached = Transfer.of(1, 2, 7).withAttachment(new byte[] {1});
      client.pay(Transfer.of(1, 2, 1));
      var first = replica.next();
      var newer = client.pay(attached);
      var plain = client.pay(Transfer.of(1, 2, 2));
      first.accept();
      var second = replica.next();
      second.accept();
      assertEquals(List.of(2L), second.amounts());
      Client.await(plain);

      var incoming = client.openHolds(Hold.Query.first(1).incoming());
      for (var call : List.of(newer, incoming, client.returnable(5))) {
        assertThrows(MendlogException.Precondition.class, () -> Client.await(call));
      }

      replica.level = 4;
      assertThrows(MendlogException.NotFound.class, () -> Client.await(client.returnable(5)));
      var again = client.pay(attached);
      replica.next().accept();
      Client.await(again);
    }
  }
}
