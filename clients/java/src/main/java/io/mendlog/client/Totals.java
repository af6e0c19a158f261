package io.mendlog.client;

import java.math.BigInteger;

/**
 * What one bank has paid to other banks, and been paid by them, in one currency and one settlement
 * cycle.
 *
 * @param bank the bank's number
 * @param currency the currency code
 * @param sent the sum paid, which can exceed 64 bits
 * @param received the sum received
 * @param net {@code received - sent}; over all banks, it sums to 0 in each currency
 * @param sentCount how many payments were sent
 * @param receivedCount how many payments were received
 */
public record Totals(
    int bank,
    String currency,
    BigInteger sent,
    BigInteger received,
    BigInteger net,
    long sentCount,
    long receivedCount) {}
