# Seats on 500 machines

**The question,** written before the run. At `c128aa3c`, 100,000 processes on 500 one-core machines answered none of 13 calm ids. Do seats answer 99% of them there, with no wrong answer?
Where does a pass's time go, and what do a pause, a power cut, a lost machine, a cut of a tenth and its heal cost?
One machine holds 3,000 processes, and has neither tunnels nor cores that their host takes away. The replay of those cores is kinder than they are. 300 machines passed with the engine that 500 stopped, so 500 is the smallest run that answers it.
