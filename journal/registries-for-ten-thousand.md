# Registries for ten thousand

**The problem.** At ee594123 four registries took 127 s to list 2,500 stand-ins, on starved cores. They signed no epoch in the 93 s after they all restarted, and [collapsed at 10,000](bug-k-25-ten-thousand-volunteers.md). Every machine and client fetched the whole roster at each epoch.
