# A classifier's score

On real records the default classifier was right for 13% of unseen rows, where the largest region alone gives 16%, and every prediction said `certain`.

Each router classifies its record by the newest answer, less the entry that it gave to that answer, and adds two bits to its next entry. It does so only with proof that it was counted: taking out counts that were never in would bias the score down.

- The baseline is the largest class's share, which the answer has already. A leave-one-out baseline scores 0 when two classes tie.
- The two counts have the loose tolerance of model counts. A fraction's would let a few doubted routers void every detail.
- A model asks for it with `score = true`, and `init` writes that. Always on would be the better default, but it changes the reference mesh's packets and so redraws every seeded fault test, which were not run that way. Flip it with the next change that redraws them.

On the real day, B/s without and with: 1,385 and 1,266, and 1,348 and 1,217, at 100 routers; 188.0 and 187.4, and 189.4 and 184.3, at 1,000; 166.9 and 166.9 at 10,000.
A score cannot save bytes, and the fall at 100 routers was not traced. By the encoding it adds about 5 B to a half of 240 to 350 B, and as much to a result.

On 30 processes it gave 7 of 30, as did a separate leave-one-out calculation from `model export`. The simulator's checker does not grade it: that would need each router's earlier answer.
