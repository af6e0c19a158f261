# Z10: an import blamed an unchanged file

**Status:** fixed.

A bank imported a chain with a leg that was not its own, and was refused. The operator imported the same bytes, and was told to put the file back as it was.

A line is looked up only under the senders who may debit its account. So the operator found one leg and not the other, which is also how an edited chain looks. The reverse happened too:
a bank cannot see the other legs of a chain that the operator has paid. The import now says who sent the chain and what became of it, and sends nothing.

Test: `an_unchanged_chain_that_another_sender_has_run_is_not_called_altered`.
