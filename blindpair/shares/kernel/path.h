/* The trees, on vectors of WIDTH blocks. Included once for each PATH; see `trees.c`. */

#define vector ON_PATH(vector)
#define cipher ON_PATH(cipher)
#define load ON_PATH(load)
#define store ON_PATH(store)
#define repeat ON_PATH(repeat)
#define set_key ON_PATH(set_key)
#define hash ON_PATH(hash)
#define hash_all ON_PATH(hash_all)
#define when_marked ON_PATH(when_marked)
#define payloads ON_PATH(payloads)
#define split ON_PATH(split)
#define weigh ON_PATH(weigh)
#define expand_top ON_PATH(expand_top)
#define descend ON_PATH(descend)
#define deal_level ON_PATH(deal_level)
#define deal_payloads ON_PATH(deal_payloads)

#if WIDTH == 1
#define EACH_BLOCK(lo, hi) lo, hi
#define SHUFFLE(x, lo, hi) __builtin_shufflevector(x, x, lo, hi)
#elif WIDTH == 2
#define EACH_BLOCK(lo, hi) lo, hi, lo, hi
#define SHUFFLE(x, lo, hi) __builtin_shufflevector(x, x, lo, hi, 2 + lo, 2 + hi)
#else
#define EACH_BLOCK(lo, hi) lo, hi, lo, hi, lo, hi, lo, hi
#define SHUFFLE(x, lo, hi) \
    __builtin_shufflevector(x, x, lo, hi, 2 + lo, 2 + hi, 4 + lo, 4 + hi, 6 + lo, 6 + hi)
#endif

#define INLINE TARGET static inline __attribute__((always_inline))

typedef uint64_t vector __attribute__((vector_size(16 * WIDTH)));
typedef struct {
    vector round_keys[AES_ROUNDS + 1];
} cipher;

INLINE vector load(const block *from) {
    vector x;
    memcpy(&x, from, sizeof x);
    return x;
}

INLINE void store(block *to, vector x) { memcpy(to, &x, sizeof x); }

INLINE vector repeat(block x) { return (vector){EACH_BLOCK(x.lo, x.hi)}; }

INLINE void set_key(cipher *c, const uint8_t *key) {
    block round_keys[AES_ROUNDS + 1];
    schedule_keys(key, round_keys);
    for (int i = 0; i <= AES_ROUNDS; i++) c->round_keys[i] = repeat(round_keys[i]);
}

#ifndef ROUND
#define AS_BLOCK(x) ((block){(x)[0], (x)[1]})
#define ROUND(x, key) repeat(portable_round(AS_BLOCK(x), AS_BLOCK(key)))
#define LAST_ROUND(x, key) repeat(portable_last_round(AS_BLOCK(x), AS_BLOCK(key)))
#endif

/* AES(s) ^ s, where s = (hi, lo ^ hi): circular correlation robust (Guo et al. 2020). */
INLINE vector hash(const cipher *c, vector x) {
    vector s = SHUFFLE(x, 1, 0) ^ (x & repeat((block){0, UINT64_MAX}));
    vector state = s ^ c->round_keys[0];
#pragma GCC unroll 9
    for (int i = 1; i < AES_ROUNDS; i++) state = (vector)ROUND(state, c->round_keys[i]);
    return (vector)LAST_ROUND(state, c->round_keys[AES_ROUNDS]) ^ s;
}

/* `word` in each block whose node ends in 1, and zero in the others. */
INLINE vector when_marked(vector nodes, vector word) { return -(SHUFFLE(nodes, 0, 0) & 1) & word; }

INLINE vector payloads(const cipher *c, vector nodes, vector tweak, vector correction) {
    return hash(c, nodes ^ tweak) + when_marked(nodes, correction);
}

/* Writes each node's child `first`, then each node's other child. It runs backwards because the
 * first half's last vector may spill over the start of the second. */
INLINE void split(const cipher *c, const block *nodes, size_t count, block correction,
                  uint64_t first, block *restrict children) {
    vector word = repeat(correction);
    for (size_t i = (count + WIDTH - 1) / WIDTH * WIDTH; i > 0;) {
        i -= WIDTH;
        vector node = load(nodes + i);
        vector child = hash(c, node) ^ when_marked(node, word) ^ (node & -first);
        store(children + i, child);
        store(children + count + i, child ^ node);
    }
}

/* Adds the weighted sum of the nodes' payloads to `sums`, or subtracts it, lane by lane. */
INLINE void weigh(const cipher *c, const block *nodes, size_t count, const block *weights,
                  const block *corrections, size_t lanes, uint64_t subtract, block *sums) {
    size_t whole = count / WIDTH * WIDTH;
    block tail[WIDTH] = {{0, 0}};
    for (size_t i = whole; i < count; i++) tail[i - whole] = weights[i];
    for (size_t lane = 0; lane < lanes; lane++) {
        vector tweak = repeat(payload_tweak(lane)), word = repeat(corrections[lane]), sum = {0};
        for (size_t i = 0; i < whole; i += WIDTH)
            sum += payloads(c, load(nodes + i), tweak, word) * load(weights + i);
        if (whole < count) sum += payloads(c, load(nodes + whole), tweak, word) * load(tail);
        if (subtract) sum = -sum;
        for (int i = 0; i < WIDTH; i++) {
            sums[lane].lo += sum[2 * i];
            sums[lane].hi += sum[2 * i + 1];
        }
    }
}

/* Leaves all nodes at depth `top_bits` in `*nodes`, in order. */
INLINE void expand_top(const cipher *c, const plan *p, block root, const block *tape,
                       block **nodes, block **spare) {
    store(*nodes, repeat(root));
    for (size_t level = 0; level < p->top_bits; level++) {
        split(c, *nodes, (size_t)1 << level, tape[level], 0, *spare);
        swap(nodes, spare);
    }
}

/* Adds the borrow at each of the table's steps. `nodes` starts with the `step_count` nodes on the
 * opened value's path. After them, in runs of `step_count`, come the nodes on the path's nearer
 * side: those above it, or those below it, whose sum is taken from their ancestor's. */
INLINE void descend(const cipher *c, const plan *p, size_t lanes, uint64_t opened,
                    const block *tape, block *nodes, block *spare, block *sums) {
    size_t run = p->step_count, bit = p->low_bits;
    for (size_t group = 0; group < p->group_count; group++) {
        uint64_t above = opened >> (bit - 1) & 1;
        size_t count = run;
        if (!above) weigh(c, nodes, run, p->step_weights, tape - lanes, lanes, 0, sums);
        for (size_t level = 0; level < p->group_bits[group]; level++) {
            uint64_t turn = opened >> --bit & 1;
            split(c, nodes, count, *tape++, turn, spare);
            swap(&nodes, &spare);
            count *= 2;
            if (turn != above) continue;
            /* The path's other children lie on its far side: overwrite them. */
            count -= run;
            if (count > run) memcpy(nodes + (count + run) / 2, nodes + count, run * sizeof(block));
        }
        weigh(c, nodes + above * run, count - above * run, p->step_weights, tape, lanes, !above, sums);
        tape += lanes;
    }
}

/* `sums` is (rows, trees, lanes) and starts at zero. `scratch` is two halves of `half` blocks. */
TARGET void ON_PATH(look_up)(const plan *p, const forest *f, uint64_t side, const block *seeds,
                             const uint64_t *opened, block *sums, block *scratch, size_t half) {
    size_t size = (size_t)1 << p->top_bits, lanes = f->lanes;
    block *nodes = scratch, *spare = scratch + half;
    cipher c;
    for (size_t row = 0; row < f->rows; row++) {
        set_key(&c, f->keys + 16 * row);
        for (size_t tree = 0; tree < f->trees; tree++, seeds++, opened++, sums += lanes) {
            const block *tape = tree_tape(p, f, row, tree);
            size_t top = *opened >> p->low_bits;
            expand_top(&c, p, root_of(*seeds, side), tape, &nodes, &spare);
            tape += p->top_bits;
            weigh(&c, nodes, size, p->top_weights + (-top & (size - 1)), tape, lanes, 0, sums);
            for (size_t i = 0; i < p->step_count; i++) spare[i] = nodes[(top - p->steps[i]) & (size - 1)];
            descend(&c, p, lanes, *opened, tape + lanes, spare, nodes, sums);
            for (size_t lane = 0; lane < lanes; lane++) sums[lane] = negate_if(side, sums[lane]);
        }
    }
}

/* `units` is (rows, trees, 2^top_bits): shares of the one-hot vector of each opened value. */
TARGET void ON_PATH(spread)(const plan *p, const forest *f, uint64_t side, const block *seeds,
                            const uint64_t *opened, block *units, block *scratch, size_t half) {
    size_t size = (size_t)1 << p->top_bits;
    block *nodes = scratch, *spare = scratch + half;
    cipher c;
    for (size_t row = 0; row < f->rows; row++) {
        set_key(&c, f->keys + 16 * row);
        for (size_t tree = 0; tree < f->trees; tree++, seeds++, opened++, units += size) {
            const block *tape = tree_tape(p, f, row, tree);
            vector tweak = repeat(payload_tweak(0)), word = repeat(tape[p->top_bits]);
            expand_top(&c, p, root_of(*seeds, side), tape, &nodes, &spare);
            for (size_t i = 0; i < size; i += WIDTH) store(spare + i, payloads(&c, load(nodes + i), tweak, word));
            for (size_t i = 0; i < size; i++) units[i] = negate_if(side, spare[(*opened - i) & (size - 1)]);
        }
    }
}

INLINE void hash_all(const cipher *c, const block *nodes, size_t count, block tweak, block *hashes) {
    for (size_t i = 0; i < count; i += WIDTH) store(hashes + i, hash(c, load(nodes + i) ^ repeat(tweak)));
}

/* One level of all a row's trees. `nodes` holds each tree's two nodes on the mask's path. */
INLINE void deal_level(const cipher *c, size_t trees, const uint64_t *masks, size_t bit,
                       block *nodes, block *hashes, block *tape, size_t stride) {
    hash_all(c, nodes, 2 * trees, (block){0, 0}, hashes);
    for (size_t tree = 0; tree < trees; tree++, nodes += 2, hashes += 2, tape += stride) {
        uint64_t turn = masks[tree] >> bit & 1;
        *tape = xor_if(xor_if(hashes[0], 1, hashes[1]), turn ^ 1, xor_if(nodes[0], 1, nodes[1]));
        for (int side = 0; side < 2; side++)
            nodes[side] = xor_if(xor_if(hashes[side], nodes[side].lo & 1, *tape), turn, nodes[side]);
    }
}

INLINE void deal_payloads(const cipher *c, const forest *f, const block *wanted, const block *nodes,
                          block *hashes, block *tape, size_t stride) {
    for (size_t lane = 0; lane < f->lanes; lane++) {
        hash_all(c, nodes, 2 * f->trees, payload_tweak(lane), hashes);
        for (size_t tree = 0; tree < f->trees; tree++) {
            block goal = wanted[tree * f->lanes + lane], a = hashes[2 * tree], b = hashes[2 * tree + 1];
            block gap = {goal.lo - a.lo + b.lo, goal.hi - a.hi + b.hi};
            tape[tree * stride + lane] = negate_if(nodes[2 * tree + 1].lo & 1, gap);
        }
    }
}

/* Writes the tape. `seeds` is (rows, trees, 2), and `wanted` (rows, trees, lanes). */
TARGET void ON_PATH(deal)(const plan *p, const forest *f, const block *seeds, const uint64_t *masks,
                          const block *wanted, block *scratch, size_t half) {
    size_t trees = f->trees, stride = tree_blocks(p, f);
    block *nodes = scratch, *hashes = scratch + half;
    cipher c;
    for (size_t row = 0; row < f->rows; row++, masks += trees, wanted += trees * f->lanes) {
        block *tape = tree_tape(p, f, row, 0);
        size_t bit = p->low_bits;
        set_key(&c, f->keys + 16 * row);
        for (size_t i = 0; i < 2 * trees; i++) nodes[i] = root_of(*seeds++, i & 1);
        for (size_t level = 0; level < p->top_bits; level++)
            deal_level(&c, trees, masks, bit + level, nodes, hashes, tape++, stride);
        for (size_t group = 0;; group++) {
            deal_payloads(&c, f, wanted, nodes, hashes, tape, stride);
            tape += f->lanes;
            if (group == p->group_count) break;
            for (size_t level = 0; level < p->group_bits[group]; level++)
                deal_level(&c, trees, masks, --bit, nodes, hashes, tape++, stride);
        }
    }
}

#include "run.h"

#undef PATH
#undef WIDTH
#undef TARGET
#undef ROUND
#undef LAST_ROUND
#undef EACH_BLOCK
#undef SHUFFLE
#undef INLINE
