# Saying only what is true

**Status: holds.**

An independent test used 0.6.0's page as a new user would, at a phone's size. We looked for the rule behind each false or useless thing that it said.

| What happened | The rule now | Set aside |
|---|---|---|
| Follow up erased the first answer | Earlier turns stay above the form until Clear | 93834844's Undo, which kept an erased conversation for 10 s. Whoever takes the phone could press it, and 0.6.0 promises that what is cleared is gone |
| She agreed to 2 parts and got 6 | Consent is a number. A try stops before it signs for more, and keeps its credit. The page asks again. So does a terminal, which in mid-answer pauses instead, since it would have to print the start again | Holding the gateway to its first offer, which it cannot keep if the volunteers slow down |
| A letter had to lose 790 letters, of which the model would read none | If the model would not read even all that fits, the page leaves off the start, and says how many letters count | Saying both things and making her cut. A terminal still refuses, since a script's prompt should not change unasked |
| Cutting the stated number from the start of a Spanish text was not enough | The number is enough for a cut at any one place | Bytes, which overstate it three times for Chinese. For Arabic beside plain signs it can still be double what a cut of the Arabic needs |
| A follow-up said that earlier turns went with it | What is said follows from what the model reads, and not from what is sent: all, the end, or none | |
| An answer cut in mid-word said "Finished" | Under a model with an end token, only that token finishes an answer. Otherwise Go on asks for more, with the answer so far as the prompt's end | Going on unasked, which spends a credit |
| A whole answer said "paused", or "not finished" | After the end token, the page says that the answer is whole. A failure of the padding is no failure | Offering Follow up at once. The polls must go on to the full length, and the next question would show the gateway where this one ended |
| It blamed a volunteer for paused gateways | Neither client can know whose fault a lost attempt was, so neither says | |
| A revoked code left nowhere to enter another | The first screen comes back, and the question is kept | |
| An error was off the screen | Each error is beside its field, and is scrolled to | |
| At 320 pixels Ask covered the text box | Ask stays where it is, and the warnings follow the form | |
| A curly apostrophe was unreadable | The tokenizer reads ten typographic signs as plain ones, if the model cannot spell them | Changing the text in the page, whose answer would then differ from the reference's |
| "Code: …" was refused | Both clients drop whatever comes before a colon | Looking for a run of letters like a code's, since "Code" is one |
