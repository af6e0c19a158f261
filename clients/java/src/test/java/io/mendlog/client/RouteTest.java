package io.mendlog.client;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.grpc.InsecureChannelCredentials;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class RouteTest {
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
