package io.mendlog.client;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotNull;

import io.grpc.InsecureChannelCredentials;
import io.mendlog.v1.CreateTransfersRequest;
import io.mendlog.v1.LedgerServiceGrpc;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class RouteTest {
  /** The write reaches the third replica after 2 s. A second timeout would take it past 3.1 s. */
  @Test
  void aSiteThatGoesSilentCostsOneTimeout() throws Exception {
    try (var first = new FakeReplica();
        var neighbour = new FakeReplica();
        var third = new FakeReplica()) {
      var route =
          new Route(
              List.of(first.address(), neighbour.address(), third.address()),
              InsecureChannelCredentials.create(),
              TimeUnit.MILLISECONDS.toNanos(1600),
              TimeUnit.HOURS.toNanos(1));
      route.link().open().get();
      first.isSilent = true;
      neighbour.isSilent = true;
      var request = CreateTransfersRequest.getDefaultInstance();
      var call = new Call<>(route, LedgerServiceGrpc.getCreateTransfersMethod(), request, 1);
      route.loop.execute(() -> call.asWrite(() -> {}).start(route.link()));

      assertNotNull(third.writes.poll(3100, TimeUnit.MILLISECONDS));
      route.close();
    }
  }

  @Test
  void aFailoverDoesNotSetUpTlsAgain() {
    List<String> addresses = List.of("127.0.0.1:1", "127.0.0.1:2", "127.0.0.1:3");
    List<String> setUp = new ArrayList<>();
    long hour = TimeUnit.HOURS.toNanos(1);
    Route route =
        new Route(
            addresses,
            address -> {
              setUp.add(address);
              return Route.newBuilder(address, InsecureChannelCredentials.create());
            },
            hour,
            hour);
    assertEquals(addresses, setUp);

    for (String address : addresses) {
      assertEquals(address, route.link().address);
      route.leave(route.link());
    }
    route.close();
    assertEquals(addresses, setUp);
  }
}
