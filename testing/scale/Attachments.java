import com.google.protobuf.ByteString;
import io.mendlog.client.Client;
import io.mendlog.client.Entry;
import io.mendlog.client.Feed;
import io.mendlog.client.Search;
import io.mendlog.client.Transfer;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** Times payments with attachments through the Java client. attachments.py runs it. */
final class Attachments {
  private static long began;

  private static void lap() {
    System.out.println((System.nanoTime() - began) / 1e9);
    began = System.nanoTime();
  }

  public static void main(String[] arguments) {
    byte[] bytes = new byte[Integer.parseInt(arguments[1])];
    try (Client client = Client.builder(arguments[0].split(",")).build()) {
      // The first rounds warm the JVM up.
      for (int round = 0; round < 3; round++) {
        measure(client, bytes);
      }
    }
  }

  private static void measure(Client client, byte[] bytes) {
    began = System.nanoTime();
    long last = 0;
    for (int nth = 0; nth < 200; nth++) {
      last = Client.await(client.pay(Transfer.of(1, 2, 1).withAttachment(bytes))).position();
    }
    lap();
    List<Transfer> transfers =
        Stream.generate(() -> Transfer.of(1, 2, 1).withAttachment(bytes)).limit(9000).toList();
    for (int start = 0; start < transfers.size(); start += 300) {
      Client.await(client.submit(transfers.subList(start, start + 300)));
    }
    lap();
    List<Entry> entries = new ArrayList<>();
    try (Feed feed = client.feed(Feed.Query.after(new Feed.Cursor(last, 0)))) {
      feed.forEach(page -> entries.addAll(page.entries()));
    }
    lap();
    var search = Search.of(transfers.stream().map(Transfer::id).toList());
    entries.addAll(Client.await(client.transfers(search)).entries());
    lap();
    var sent = ByteString.copyFrom(bytes);
    var found = entries.stream().flatMap(entry -> entry.payment().stream());
    if (found.filter(it -> it.attachment().equals(sent)).count() != 18_000) {
      throw new AssertionError("an attachment is missing");
    }
  }
}
