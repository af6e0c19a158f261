/**
 * The Java client of mendlog. Start with {@link io.mendlog.client.Client}.
 *
 * <p>Amounts are whole minor units, such as pence. Account and bank numbers are unsigned: read one
 * with its top bit set through {@link Long#toUnsignedString(long)} or {@link
 * Integer#toUnsignedString(int)}. All values are immutable, and nothing accepts or returns {@code
 * null}.
 *
 * <p>The internal classes, from the socket up: a {@code Link} is a connection to one replica; the
 * {@code Route} chooses the link; {@code Retries} decides when to switch and how long to pause; a
 * {@code Call} sends one request until it is answered; and the {@code Batcher} merges payments into
 * requests. {@code Wire} converts between the values of this package and the generated messages in
 * {@code io.mendlog.v1}.
 */
package io.mendlog.client;
