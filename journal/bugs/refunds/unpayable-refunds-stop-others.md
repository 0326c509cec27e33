# Refunds that could never be paid kept other idle credit from going back

State: fixed
Found by: an independent test of a provider's tools
Cost: None

With 2,200 signers whose hub had never paid, only half of 20 sound payers had their idle credit back after 45 s.

Each search took the first 1,000 idle signers, and one whose request is dismissed is idle again at once. The search now goes through all signers in the order of their keys, and then waits for its next turn.

Test: `test_idle_credit_goes_back_although_a_full_page_of_other_refunds_cannot_be_paid`.
