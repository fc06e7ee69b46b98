"""Checks a record of run.py against the promises:  judge.py FOLDER [ROUND]

It exits with 1 if one broke, and with 2 if the record proves nothing. No fault excuses anything. From
the project it takes the reference, and the holder keys of a draw. With a ROUND it tells that story.
A round is one person's one to three questions at once, and a charge belongs to the round of its date.
"""

import json
import sys
from collections import Counter, defaultdict
from multiprocessing import Pool
from pathlib import Path

from blindpair.base.codec import Decoder
from blindpair.base.signing import Signer
from blindpair.model import catalogue, reference
from blindpair.protocol.privacy_pass import Draw

FOLDER = Path(sys.argv[1])
LINES = [json.loads(it) for it in (FOLDER / "record.jsonl").read_text().split("\n")[:-1]]
OF, QUESTIONS, OWNER, KEY, CHARGES = defaultdict(list), defaultdict(list), {}, {}, defaultdict(list)
for line in LINES:
    OF[line["is"]].append(line)
    if line["is"] == "sent":
        QUESTIONS[line["question"]].append(line | {"outcome": "unended", "text": "", "said": [], "began": line["at"]})
    elif line["is"] == "end":
        QUESTIONS[line["question"]][-1].update(line)
    elif line["is"] == "wallet":
        blanks = [it for draw in line["draws"] for it in Decoder(Draw)(bytes.fromhex(draw))._blanks()]
        line["pending"] = [Signer(it._holder_secret).public.hex() for it in blanks]
        for holder in line["holders"] + line["pending"]:
            OWNER[holder] = line["who"]
            KEY.setdefault(holder, line["key"])
ZERO, BOOKS = OF["begin"][0]["at"], {it["holder"]: it for it in OF["book"]}
TRIES, ROUNDS = [it for each in QUESTIONS.values() for it in each], defaultdict(list)
for name, each in QUESTIONS.items():
    ROUNDS[name.rpartition("-")[0]].append(each)
for holder in BOOKS.keys() & OWNER.keys():
    began = [it for it in OF["round"] if it["who"] == OWNER[holder] and it["at"] < BOOKS[holder]["charged_at"] + 1]
    CHARGES[f"{OWNER[holder]}-{len(began)}"].append(BOOKS[holder])


def told(it):
    return f"{it['question']} {it['way']} {len(it['prompt'])}+{it['options']['max_tokens']} x{opinions(it)}, {it['began'] - ZERO:.0f} to {it['at'] - ZERO:.0f} s: {str(it['said'][-1:])[:150]}"


def opinions(it):
    return 1 + it["options"].get("second_opinion", 0)


def padded(it):
    return next(n for n in (16, 32, *range(50, 1023, 50), 1023) if n >= it["options"]["max_tokens"])


def paid(book):
    return [min(it[1], after[3]) if after and after[2] > it[2] else it[1] for it, after in zip(book, [*book[1:], None])]


def is_right(it):
    seeds = [it["options"]["seed"]] if "seed" in it["options"] else [int(s.split()[-1]) for s in it["said"] if "that of --seed" in s]
    for name in ("tiny", *["dictionary"] * any(f["do"] == "model" for f in OF["fault"])):
        if seeds and (name == "tiny" or len(it["prompt"]) + it["options"]["max_tokens"] <= 1024):
            right = reference.answer(catalogue.load(name), it["prompt"], seeds[-1], it["options"]["max_tokens"])
            if it["text"] == right if it["outcome"] == "answered" else right.startswith(it["text"]):
                return True
    return False


def rounds(kind):
    for name, asked in ROUNDS.items():
        answered = [it[-1] for it in asked if it[-1]["outcome"] == "answered"]
        open_ = [it[-1] for it in asked if it[-1]["outcome"] != "answered" and {t["outcome"] for t in it} - {"refused", "bad"}]
        least, count = sum(map(opinions, answered)), len(CHARGES[name])
        read, pay = sum(opinions(it) * padded(it) for it in answered), sum(sum(paid(it["book"])) for it in CHARGES[name])
        has_failed = any(t["outcome"] in ("failed", "unended") for it in asked for t in it)
        was_killed = any(name.startswith(k["who"]) and asked[0][0]["began"] < k["at"] < max(it[-1]["at"] for it in asked) for k in OF["kill"])
        found = {"twice": count > least + sum(map(opinions, open_)), "free": count < least, "unanswered": open_ and count > least}
        found |= {"under": pay < read, "over": pay > read and not (has_failed or was_killed)}
        if found[kind]:
            yield f"{name}: {count} charges for {least}; paid {pay} for {read}; {[[t['outcome'] for t in it] for it in asked]}"


def tokens():
    sums = OF["sums"][-1]
    for who, last in {it["who"]: it for it in OF["wallet"]}.items():
        ours = {it for it in OWNER if OWNER[it] == who} - set(last["pending"])
        if not len(ours) <= sums["drawn"][who] <= len(ours) + len(last["pending"]):
            yield f"{who} paid for {sums['drawn'][who]}, and got {len(ours)}"
        if BOOKS.keys() & set(last["holders"]):
            yield f"{who} keeps a spent token"
        for holder in ours - BOOKS.keys() - set(last["holders"]):
            own = [it for it in OF["wallet"] if it["who"] == who]
            left = [new["at"] for old, new in zip(own, own[1:]) if holder in old["holders"] + old["pending"]][-1]
            if KEY[holder] >= sums["keys"][0]:
                yield f"{who} lost a token at {left - ZERO:.0f} s; agent killed at {[round(k['at'] - ZERO) for k in OF['kill'] if k['who'] == who]}"


def accounts():
    owed, last = Counter(), {}
    for it in BOOKS.values():
        for entry, count in zip(it["book"], paid(it["book"])):
            owed.update(dict.fromkeys(entry[4], count))
    if +owed != +Counter(OF["sums"][-1]["payouts"]) or len(BOOKS) != OF["sums"][-1]["charged"]:
        yield f"the sums are not those of the records: {len(BOOKS)}, {OF['sums'][-1]['charged']}"
    for it in OF["book"]:
        if it["book"][: len(last.get(it["holder"], []))] != last.get(it["holder"], []):
            yield "a record went back"
        last[it["holder"]] = it["book"]
    yield from ("a record went" for it in OF["gone"] if it["key"] >= OF["sums"][-1]["keys"][0])


def in_logs(*signs):
    for log in (*FOLDER.glob("*.log"), *FOLDER.glob("p-*/*.log")):
        yield from (f"{log.parent.name}/{log.stem}: {it[:220]}" for it in log.read_text(errors="replace").splitlines() if any(sign in it for sign in signs))


def main():
    read = [it for it in TRIES if it["text"] or it["outcome"] == "answered"]
    with Pool(3) as pool:
        rights = pool.map(is_right, read, 4)
    refused = [it for it in TRIES if it["outcome"] == "refused"]
    rules = {
        "wrong": (told(it) for it, right in zip(read, rights) if not right),
        "charged twice, or for a refusal": rounds("twice"),
        "answered with no charge": rounds("free"),
        "charged and unanswered": rounds("unanswered"),
        "paid for less than was read": rounds("under"),
        "paid for more than was read": rounds("over"),
        "tokens that do not add up": tokens() if OF["sums"] else (),
        "accounts": accounts() if OF["sums"] else (),
        "failed, but not by its agent's death": (told(it) for it in TRIES if it["outcome"] == "failed" and not any(k["who"] == it["who"] and it["began"] - 1 < k["at"] < it["at"] for k in OF["kill"])),
        "refused after acceptance": (told(it) for it in refused if "Accepted" in str(it["said"])),
        "refused with no hint": (told(it) for it in refused if not it["hint_s"] and "would finish" not in str(it["said"])),
        "over 115 s in all": (told(it) for it in TRIES if it["at"] - it["began"] > 115 and " parts " not in str(it["said"])),
        "an honest machine rested, or was evicted": in_logs('"Rested"', "evicted"),
        "a bug in a log": in_logs('"Bug"', "Traceback", "never retrieved"),
        "a prompt in a log": in_logs(*{it["prompt"][:24] for it in TRIES if len(it["prompt"]) > 23}),
    }
    print(f"{len(TRIES)} asks of {len(QUESTIONS)} questions: {dict(Counter(it['outcome'] for it in TRIES))}")
    print(f"{len(OWNER)} tokens, {sum(map(len, CHARGES.values()))} charges, keys {sorted(set(KEY.values()))}, {len(OF['kill'])} agents killed")
    print("faults:", [(round(it["at"] - ZERO), it["do"], it.get("role", ""), *it["names"]) for it in OF["fault"]])
    print("refusals:", Counter(it["said"][-1][:90] for it in refused).most_common(8))
    is_broken = False
    for words, cases in rules.items():
        is_broken |= bool(cases := list(cases))
        print(f"{len(cases):5} {words}", *(f"\n        {it}" for it in cases[:16]))
    return int(is_broken) if OF["sums"] and read else 2


if __name__ == "__main__":
    if not sys.argv[2:]:
        sys.exit(main())
    for name in sys.argv[2:]:
        for it in (it for each in ROUNDS[name] for it in each):
            print(told(it), it["outcome"], it["options"], len(it["text"]), it["said"][1:])
        for it in (it for it in OF["book"] if it["holder"] in [each["holder"] for each in CHARGES[name]]):
            print(round(it["at"] - ZERO), it["holder"][:4], it["key"], it["book"][-1][:4], [m[:3] for m in it["book"][-1][4]])
