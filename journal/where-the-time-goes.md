# Where the time goes

## The questions

One machine carries about ten answers a second, so only many can answer these. Nobody has run the seven seats on more than one.

1. With stand-ins for the volunteers, on a third of the cores: do the servers carry 300 a second on the default rules? Which gives way first as the load rises?
2. With 2,500 real volunteers: where does an answer's time go, and why are the last ones last?
3. What do the joint deaths of a gateway, two seats and 5% of the volunteers cost?
