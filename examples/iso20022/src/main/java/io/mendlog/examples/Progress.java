package io.mendlog.examples;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.mendlog.client.Client;
import io.mendlog.client.Feed;
import java.io.IOException;
import java.math.BigInteger;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * How far the gateway has got in its feed.
 *
 * <p>The file {@code cursor} has the end of the last page that was begun. The gateway may have acted
 * on any entry up to there, so a restore must not give that place up unnoticed. The bank moves it
 * back once it has reconciled.
 *
 * <p>The file {@code finished} has the end of the last page that was finished, and only the gateway
 * writes it. The feed resumes from the earlier of the two, so no edit of the cursor skips an entry.
 */
final class Progress {
  private static final Pattern CURSOR = Pattern.compile("\\uFEFF?\\s*(\\d+)\\s+(-?\\d+)\\s*");

  private final Spool home;
  private final Client ledger;
  private long finished;
  private Feed.Cursor begun;

  Progress(Spool home, Client ledger) throws IOException {
    this.home = home;
    this.ledger = ledger;
    begun = parse(home.text("cursor").orElse("0 0"));
    long stored = home.text("finished").map(Long::parseLong).orElse(begun.position());
    // This must be durable before the cursor advances again, over other entries.
    storeFinished(Math.min(stored, begun.position()));
  }

  /** An incarnation may be written signed, as Java prints it, or unsigned, as the ledger does. */
  private static Feed.Cursor parse(String text) {
    Matcher words = CURSOR.matcher(text);
    if (!words.matches()) {
      throw new IllegalArgumentException(
          "the file cursor must have a position and an incarnation, as in: 1200 0");
    }
    return new Feed.Cursor(
        Long.parseLong(words.group(1)), new BigInteger(words.group(2)).longValue());
  }

  synchronized Feed.Cursor finished() {
    return new Feed.Cursor(finished, begun.incarnation());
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

  /**
   * Records the end of a page, before anything is done about its entries. A page of another
   * incarnation needs a {@link #check} first.
   */
  void begin(Feed.Cursor end) throws IOException {
    long position = Math.max(end.position(), begun().position());
    storeBegun(new Feed.Cursor(position, end.incarnation()));
  }

  synchronized void finish(Feed.Cursor end) throws IOException {
    if (end.position() != finished) {
      storeFinished(end.position());
    }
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

  private synchronized void storeBegun(Feed.Cursor end) throws IOException {
    if (!end.equals(begun)) {
      home.put("cursor", (end.position() + " " + end.incarnation()).getBytes(UTF_8));
      begun = end;
      notifyAll();
    }
  }

  private void storeFinished(long position) throws IOException {
    home.put("finished", Long.toString(position).getBytes(UTF_8));
    finished = position;
  }
}
