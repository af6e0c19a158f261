# Q7: a settled payment's pacs.002 is not XML

**Status:** fixed

**Found by** an independent test of the clients, the commands and the gateways, by a model.

**How it showed.** U+20BB7 in an `EndToEndId` came back as two references to surrogates, and a carriage return as a line feed.

**Cause.** The library escapes UTF-16 units.

**Fix.** `Xml.write` escapes code points, and control characters too. XML 1.1, whose text an answer could not always quote, is refused.

**Test.** `test_an_answer_quotes_any_text_exactly`

**Cost.** None.
