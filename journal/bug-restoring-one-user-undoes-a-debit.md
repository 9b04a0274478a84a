# Restoring one user undoes a debit, and not its credit

**Found by** a model, listing the manual's warnings. **Open.** No fix has been tried.

A buyer who is restored to before a payment gets the money back, and the seller keeps it too.

A send is any command, so the store knows neither its inverse nor which key paid for it. To take the seller back too would undo other buyers' payments. To refuse every user who has sent something since would refuse most restores.

**Test.** `TestRestoringOneUserKeepsTheTotalOfTheirSends`, which is expected to fail.
