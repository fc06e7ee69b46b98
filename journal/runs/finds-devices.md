# Devices that sleep: an independent test of 5daa205b

**Status: superseded.** It tested code from before 0.7.0. Its scripts need that code, and are in `journal/finds/devices/` at f22a852b.

Run a script from the repository's root, as root. It exits with 1 if a bug shows, 0 if not, and 2 if it cannot tell. `--control` leaves a find's trigger out.
All were run on one shared network (`HARNESS_NETWORK`), on a badly overloaded machine, and never each on its own.

U-devices-1 to 6 each showed in 2 of 2 runs that could tell, and not in its control. Each then passed once with the client of 881492d3, where U-devices-7 was found.

## What held

- `many_at_once.py`: 16 questions each by threads, by eight forked children with 48 interrupts, and by the OpenAI client with 32 timeouts and 21 stopped answers. All 48 were whole, for 48 credits. The 40 with a seed equalled the reference. No question was in the home or temporary folder, a node's folder, or any process's arguments or environment.
- `ways_to_give_text.py`: six texts in five ways. All 29 that can be given were exact or refused. A terminal turns each CR into a new line first.
- `page_steps.py`: four answers each in Chromium, Firefox and WebKit were exact, and nothing was left after a reload, or in the browser's folder. The first two were also in the background, and frozen for 100 s in mid-answer. Firefox drew a fifth credit when the script typed again at the instant of Stop and clear. The script now waits 5 s, and the other two drew four.

## Leads

- `long_sleep.py`: after 21 minutes asleep in mid-answer, three of three paid questions got "no gateway took the question" for ten minutes, and then finished on their credit. By reading, their shortlists had not aged. The control, a second opinion on eight volunteers, failed for as long with "too few volunteers are online", perhaps by N-clients-8. So this proves nothing yet. It has not been run since d8745536, which counts the sleep.
- `laptop.py` does not shift the kernel's own timeouts. So once it has set the monotonic clock back, a thread's timed wait ends at once, and a new question's replay fails.
- By reading, a program without a seed that sends again before it has closed its first connection pays again.
- Not tried: two tabs, a reload or a close at each step, one tab frozen in mid-answer, WebKit in the background or frozen, the page across a real sleep, and any model but `tiny`.
- Of earlier tests' leads, not tried: an afterthought taken as the reply to the offer of parts, a second `serve --socket`, a fork while the agent starts, and those of `../credit`.
