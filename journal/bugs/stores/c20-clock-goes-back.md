# A clock reading that was 1 ms old dropped the default cap to its floor

State: fixed
Found by: the review of the provider's side
Cost: None.

In a unit test the cap fell from 60,000.00 to 1,000.00. Two processes that share a store can bring their readings out of order, and so can a small step of the clock.

The count cleared all its samples whenever the time was before the last one.

It now moves the samples back by the same amount, so that no time counts as having passed.

Test: `a_clock_that_goes_back_does_not_change_the_default_cap`.
