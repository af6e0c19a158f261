# Suspicions about time

| Suspicion | Verdict |
|---|---|
| Holds are refused with four replicas and two wrong clocks, and delay payments on the same client | Listed. The Time guarantee allows the refusal, and [time.md](../../docs/design/time.md#exact-bounds) tells a bank to use a separate client for holds. No stamp is right in both cases, so serving them needs a deadline that is corrected later, which is not built |
| After three clocks have put the log's time weeks ahead, the ID window cannot move, and memory grows | True, and beyond the guarantee. A step no longer leads there ([C20](../bugs/C20.md)), and the status warns. From level 3 the window's memory is bounded: banks are refused before it runs out ([D21](../bugs/D21.md)) |
