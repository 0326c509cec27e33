# A budget starts again with a new budget file or folder

State: limit
Symptom: A new or lost `budget_file` is a new budget, and so is a proxy's new folder for `--own-budget`, `--daily` and each API key. Only the deposit bounds those. If the file beside a key is lost, each provider can get one budget.
Found by: a review of the documents' limits

A budget used to start again at each restart of a Rust `Payer`, or of an SDK's wallet with no `budget_file`, and with a proxy's new folder. That is cured: see [the decision](../../decisions/lasting-budgets-and-keys.md). An SDK's `budget` is kept beside its key, and it and the proxy's `--budget` count the totals that a provider shows. A `Payer` counts its hub's `spent`.

**What is left, and why.** An owner who grants more names a new file or folder. So does one whose records are lost. The wallet starts with the same key, options and empty records in both histories, and providers show the same totals. To count those would refuse the first owner, so a named grant cannot also be the old one. An API key's spending and a day's are in no voucher at all.

With the key's own file lost, a wallet learns a provider's total only by calling it. At provider B, a key that has paid A and one that has not look alike.

| What is lost | The bound | Its test |
|---|---|---|
| A named file or folder | The deposit | `test_each_new_budget_file_is_a_grant_and_all_are_within_the_deposit` |
| The key's own file, or the folder of a plain `--budget` | One budget for each provider and account | `test_a_program_that_loses_its_file_at_each_run_gives_each_provider_one_budget`, `test_a_proxy_on_a_new_folder_goes_on_with_its_budget` |

A provider gains nothing by hiding its newest voucher: the next total then counts from 0, so none above the budget is signed. A site that registers many providers gets a budget for each.

A restarted `Payer` forgets the vouchers that its hub has not seen. Old and new ones overlap within a pair, so its budget can be passed only by those that were under way to other providers.

`test_a_new_folder_grants_an_api_key_one_more_budget` shows the same for an API key's budget.

A second reader [could not break this argument](../../measurements/second-readings-of-the-losses.md).
