# What a gateway spends on a call and on a token

A paid call cost a gateway 230 µs against a roofline of 49, and a token 21 to 36 µs. The floors were 2.5 times the calls and twice the tokens for a core's second.
