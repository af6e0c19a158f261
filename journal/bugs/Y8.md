# Y8: a gateway said that fields which were present were missing

**Status:** fixed.

It read each fact from one place, though the schemas allow several, and it took a message in an envelope for another kind of message.

It now reads every place, and does without what it can find in its own record of the payment. Three choices were not obvious:

- **The envelope is removed before anything else.** A bank gives a repeat a new header, so with the envelope in the attachment a repeat would have been "another message" under
  a used UETR. A signed header would also pass the attachment's limit. My first version delivered another bank's envelope whole, though nothing outside its `Document` is checked.
  A bank that takes the first amount that it finds could then have been misled, so delivery removes it too.
- **A return with no `RtrId` has the empty ID,** and so a payment can have one. Using `MsgId` instead would pay a return twice if the bank sent it again in a new message.
- **`InstdAgt` may be the clearing house.** So IDs that the settings do not list are ignored, and those that they list must agree.

Tests: `examples/iso20022/test_forms.py`.
