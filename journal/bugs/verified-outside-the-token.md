# An address that only UserInfo verified was refused

With `--user-claim email`, UserInfo was asked only if the ID token had no address. Okta's has the address without `email_verified`, so everybody was refused.
It is now asked whenever the token alone gives no usable name. Test: `TestAnAddressMayBeVerifiedOutsideTheToken`, against a stand-in.

The two sets of claims were also merged one by one, so either's `email_verified` vouched for the other's address. The pair now comes from one source.

A tester found that a failing UserInfo then locked out people whose tokens had their names. Their address now only stays unverified.
