# Y7: a gateway took a BIC with `XXX` for another bank

**Status:** fixed.

`Scheme.member` shortened the message's BIC, and never the settings'. So a payee whose settings had the long form rejected a valid payment with `FF01`, which used up its UETR.

The kind of fault is that one bank has several names. The settings are now read once into a map of canonical IDs, and a gateway does not start if two forms of one ID
give different accounts. An agent may also be named by its member ID, LEI or other ID. All of its IDs that the settings list must be the same member's. Taking only the first
would let a message pay one bank and name another.

Test: `test_a_bank_is_known_by_any_of_its_ids`, in `examples/iso20022/test_forms.py`.
