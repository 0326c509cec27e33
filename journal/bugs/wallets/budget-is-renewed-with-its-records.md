# A budget starts again with a new wallet

State: open
Symptom: A budget starts again with its records: at each restart of a Rust `Payer` or of an SDK's wallet with no `budget_file`, and with a new or restored file or a new folder. So does a proxy's on a restored machine, if another wallet on its account has paid since. Only the deposit bounds what is spent.
Found by: a review of the documents' limits

[The proxy now has a witness](proxy-budget-is-renewed-with-its-machine.md). It sees only the pair's newest voucher, which another wallet can replace.

For an SDK no witness would help. A program that crashes in a loop and one that its owner runs twice make the same calls, with the same key and options. The second is promised a budget for each run, as the examples assume.
To count the pair's total would refuse that run, and every wallet on a shared account. So a lasting budget needs a name from its owner, which is the proxy's folder or [a file](sdk-budget-is-renewed.md). A new name is how an owner grants a new budget, so it cannot also mean the old one.

Two defaults were weighed, and not built. A file beside the key turns each documented budget for a run into one for the account's life, so a daily job soon stops for good, and a new container loses the file anyway.
To carry over only a run that did not end in order needs a call of `close`, which no documented program has to make. An exit hook would also run after the exception that makes a program loop.

A restarted `Payer` also forgets the vouchers that its hub has not seen. It goes on from the hub's total, so old and new vouchers overlap, and the pair pays the higher of the two and not their sum.

Tests: `test_a_budget_outlasts_the_loss_of_its_records` is expected to fail. `test_restarts_spend_no_more_than_the_deposit` holds the bound.
