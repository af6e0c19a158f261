package io.mendlog.examples;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.mendlog.client.Client;
import io.mendlog.client.Feed;
import java.io.IOException;
import java.math.BigInteger;

/**
 * How far the gateway has got in its feed, as two places in the file {@code cursor}.
 *
 * <p>The feed resumes from the end of the last page that was finished. But the gateway has acted on
 * entries up to the end of the last page that was begun, so that is what a restore must not give
 * up. A file with only one place means that the two are the same.
 */
final class Progress {
  private final Spool home;
  private final Client ledger;
  private Feed.Cursor finished;
  private Feed.Cursor begun;

  Progress(Spool home, Client ledger) throws IOException {
    this.home = home;
    this.ledger = ledger;
    String[] stored = home.text("cursor").orElse("0 0").strip().split("\\s+");
    finished = cursorAt(stored, 0);
    begun = cursorAt(stored, stored.length > 2 ? 2 : 0);
  }

  /** An incarnation may be written signed, as Java prints it, or unsigned, as the ledger does. */
  private static Feed.Cursor cursorAt(String[] words, int index) {
    return new Feed.Cursor(
        Long.parseUnsignedLong(words[index]), new BigInteger(words[index + 1]).longValue());
  }

  synchronized Feed.Cursor finished() {
    return finished;
  }

  synchronized Feed.Cursor begun() {
    return begun;
  }

  /** Throws {@code StaleCursor} if a restore has given up an entry that may have been acted on. */
  void check() throws InterruptedException {
    try (Feed feed = ledger.feed(Feed.Query.after(begun()))) {
      feed.next();
    }
  }

  /** Records the end of a page, before anything is done about its entries. */
  void begin(Feed.Cursor end) throws IOException, InterruptedException {
    if (end.incarnation() != begun().incarnation()) {
      check();
    }
    long position = Math.max(end.position(), begun().position());
    store(finished(), new Feed.Cursor(position, end.incarnation()));
  }

  void finish(Feed.Cursor end) throws IOException {
    store(end, begun());
  }

  /**
   * Waits until the loss of a position would be noticed. Returns false if the ledger has left the
   * given incarnation, since the position may then belong to another entry.
   */
  synchronized boolean awaitBegun(long position, long incarnation) throws InterruptedException {
    while (begun.incarnation() == incarnation && begun.position() < position) {
      wait();
    }
    return begun.incarnation() == incarnation;
  }

  private synchronized void store(Feed.Cursor nowFinished, Feed.Cursor nowBegun)
      throws IOException {
    if (!nowFinished.equals(finished) || !nowBegun.equals(begun)) {
      home.put("cursor", (words(nowFinished) + " " + words(nowBegun)).getBytes(UTF_8));
      finished = nowFinished;
      begun = nowBegun;
      notifyAll();
    }
  }

  private static String words(Feed.Cursor cursor) {
    return cursor.position() + " " + cursor.incarnation();
  }
}
