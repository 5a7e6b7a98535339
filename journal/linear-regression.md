# A regression whose bounds hold

The obvious way is a correlation for each pair of fields, and interval arithmetic on the normal equations. It was not built: pairs cover different routers where values are missing, and an error of 1.5% in each covariance is multiplied by the condition number.

Instead the candidate claims a triangular matrix that whitens (1, features, target), and the residual is the whitened sums' distance from the identity. That is linear in the sums, so the seal covers it as it is.
Whitened records are all of about one size, so mixing takes no longer when features are correlated. A coefficient is then off by at most 0.005 × √(VIF × (1 − R²)) in standard units, which meets 0.05 up to a variance inflation of about 100.
Any matrix is a valid claim, so processors need not agree on a Cholesky factor.

The sums travel unrounded, because the fit lies in their differences. With the fields' own moments, a half takes 64 B for one feature and 498 B for eight, and a candidate 40 B and 288 B.

300 random passes, stopped at any stage, are checked against gonum's QR. On the 2,644 complete rows of Ofcom's March 2023 panel, uplink by loss has a slope of −38.42 ± 0.05 and an R² of 0.000017, and both hold gonum's (`go test ./internal/tally -run Gonum -fit FILE.csv`).

One wrong guess: a constant target was expected to be ill-conditioned. Its fit is well defined and is served; only R² is refused.
