package io.mendlog.client;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The value types and settings, which need no cluster. */
class ValuesTest {
  @Test
  void everyConstantOfTheApiHasOneHere() {
    Map<Class<? extends Enum<?>>, Class<? extends Enum<?>>> pairs =
        Map.of(
            Outcome.class, io.mendlog.v1.Outcome.class,
            Transfer.Kind.class, io.mendlog.v1.TransferKind.class,
            Hold.State.class, io.mendlog.v1.HoldState.class,
            Limit.class, io.mendlog.v1.Limit.class,
            BankStatus.class, io.mendlog.v1.BankStatus.class);
    pairs.forEach(
        (own, api) -> {
          var named =
              Stream.of(api.getEnumConstants())
                  .filter(value -> !value.name().endsWith("_UNSPECIFIED"));
          assertEquals(named.count(), own.getEnumConstants().length, own.getName());
        });
  }

  @Test
  void aNewTransferHasAVersion7IdWithThePresentTime() {
    long before = System.currentTimeMillis();
    var id = Transfer.of(1, 2, 5).id();
    long date = id.getMostSignificantBits() >>> 16;
    assertEquals(List.of(7, 2), List.of(id.version(), id.variant()));
    assertTrue(before <= date && date <= System.currentTimeMillis());
  }

  @Test
  void onlyAnAcceptedTransferPostOrReturnIsAPayment() {
    Transfer hold = Transfer.hold(1, 2, 5, Duration.ofMinutes(1));
    var original = new Returnable.Original(hold.id(), 1, Instant.EPOCH, 5, 0);
    Transfer paidBack = new Returnable(original, 2, 1, 5).payBack(5);
    for (Transfer payment : List.of(Transfer.of(1, 2, 5), hold.post(), paidBack)) {
      assertEquals(Optional.of(payment), entry(payment, Outcome.ACCEPTED).payment());
      assertEquals(Optional.empty(), entry(payment, Outcome.INSUFFICIENT_FUNDS).payment());
    }
    assertEquals(Optional.empty(), entry(hold, Outcome.ACCEPTED).payment());
    assertEquals(Optional.empty(), entry(hold.voidHold(), Outcome.ACCEPTED).payment());
    Transfer newer = Transfer.create(Transfer.Kind.UNRECOGNIZED, 1, 2, 5, null, null, null);
    assertThrows(IllegalStateException.class, entry(newer, Outcome.ACCEPTED)::payment);
  }

  private static Entry entry(Transfer transfer, Outcome outcome) {
    return new Entry(
        1,
        Instant.EPOCH,
        OptionalInt.empty(),
        Optional.empty(),
        0,
        Optional.of(outcome),
        Optional.empty(),
        Optional.of(transfer),
        Optional.empty(),
        Optional.empty(),
        Optional.empty(),
        OptionalLong.empty(),
        Optional.empty(),
        OptionalInt.empty());
  }

  @Test
  void controlsSurviveTheWire() {
    List<Control> controls =
        List.of(
            new Control.FreezeAccount(1, true, false),
            new Control.CloseAccount(2),
            new Control.SetOverdraftLimit(3, 4),
            new Control.SetBankStatus(5, BankStatus.RELEASING),
            new Control.SetNetDebitCap(6, "GBP", OptionalLong.of(0)),
            new Control.SetNetDebitCap(6, "GBP", OptionalLong.empty()),
            new Control.SetAccountRange(6, 600, 699),
            new Control.CloseCycle(7),
            new Control.SettleCycle(7, OptionalInt.of(6), Optional.of("GBP")),
            new Control.SettleCycle(7, OptionalInt.empty(), Optional.empty()),
            new Control.SetLimit(OptionalInt.empty(), Limit.OWN_ACCOUNTS, OptionalLong.of(0)),
            new Control.SetBankAccess(17, false),
            new Control.SetCertificateAccess("A1B", true),
            new Control.Open(8),
            new Control.AcceptArchiveLoss(9));
    controls.forEach(control -> assertEquals(control, Wire.decode(Wire.encode(control))));
  }

  @Test
  void anEntryWithANewerControlIsStillRead() throws Exception {
    // Position 7 has an accepted control whose kind is field 999.
    byte[] bytes = {0x08, 0x07, 0x28, 0x01, 0x4a, 0x03, (byte) 0xba, 0x3e, 0x00};
    Entry entry = Wire.decode(io.mendlog.v1.Entry.parseFrom(bytes));
    assertEquals(Control.Other.class, entry.control().orElseThrow().getClass());
  }

  @Test
  void aNegativeNumberIsNotSentAsAHugeOne() {
    assertThrows(
        MendlogException.Invalid.class,
        () -> Wire.encode(new Control.SetNetDebitCap(1, "GBP", OptionalLong.of(-1))));
    assertThrows(
        MendlogException.Invalid.class, () -> Validation.check(List.of(Transfer.of(1, 2, -1))));
  }

  @Test
  void aHoldsTimeoutIsRoundedUp() {
    assertEquals(
        Optional.of(Duration.ofSeconds(2)),
        Transfer.hold(1, 2, 3, Duration.ofMillis(1_001)).timeout());
  }

  @Test
  void malformedSettingsAreReportedWhenTheClientIsMade() {
    for (String address : List.of("ledger", "http://ledger:7400", "ledger:0", "a:1,b:2")) {
      assertThrows(MendlogException.Invalid.class, Client.builder(address)::build, address);
    }
    Client.builder("127.0.0.1:7400", "[::1]:7400", "ledger-0.example:7400").build().close();
    Path notPem = Path.of("pom.xml");
    var error =
        assertThrows(MendlogException.Invalid.class, () -> Tls.fromFiles(notPem, notPem, notPem));
    assertTrue(error.getMessage().contains("pom.xml"));
  }
}
