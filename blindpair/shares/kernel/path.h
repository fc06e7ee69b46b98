/* The trees, on vectors of WIDTH blocks. Included once for each PATH; see `trees.c`. */

#define vector ON_PATH(vector)
#define halves ON_PATH(halves)
#define cipher ON_PATH(cipher)
#define load ON_PATH(load)
#define store ON_PATH(store)
#define repeat ON_PATH(repeat)
#define set_key ON_PATH(set_key)
#define hash ON_PATH(hash)
#define hash_all ON_PATH(hash_all)
#define when_marked ON_PATH(when_marked)
#define times ON_PATH(times)
#define mixed_up ON_PATH(mixed_up)
#define split ON_PATH(split)
#define weigh ON_PATH(weigh)
#define expand_top ON_PATH(expand_top)
#define descend ON_PATH(descend)
#define deal_level ON_PATH(deal_level)
#define deal_payloads ON_PATH(deal_payloads)

#if WIDTH == 1
#define EACH_BLOCK(part, a, b) part(0, a, b)
#elif WIDTH == 2
#define EACH_BLOCK(part, a, b) part(0, a, b), part(1, a, b)
#else
#define EACH_BLOCK(part, a, b) part(0, a, b), part(1, a, b), part(2, a, b), part(3, a, b)
#endif
#define WORDS(n, lo, hi) lo, hi
/* By halves of words: by whole ones, compilers pick a slower instruction that crosses blocks. */
#define HALVES(n, lo, hi) 4 * n + 2 * lo, 4 * n + 2 * lo + 1, 4 * n + 2 * hi, 4 * n + 2 * hi + 1
#define SHUFFLE(x, lo, hi) (vector)__builtin_shufflevector((halves)(x), (halves)(x), EACH_BLOCK(HALVES, lo, hi))

#define INLINE TARGET static inline __attribute__((always_inline))

typedef uint64_t vector __attribute__((vector_size(16 * WIDTH)));
typedef uint32_t halves __attribute__((vector_size(16 * WIDTH)));
typedef struct {
    vector round_keys[AES_ROUNDS + 1];
} cipher;

INLINE vector load(const block *from) {
    vector x;
    memcpy(&x, from, sizeof x);
    return x;
}

INLINE void store(block *to, vector x) { memcpy(to, &x, sizeof x); }

INLINE vector repeat(block x) { return (vector){EACH_BLOCK(WORDS, x.lo, x.hi)}; }

INLINE void set_key(cipher *c, const uint8_t *key) {
    block round_keys[AES_ROUNDS + 1];
    schedule_keys(key, round_keys);
    for (int i = 0; i <= AES_ROUNDS; i++) c->round_keys[i] = repeat(round_keys[i]);
}

#ifndef ROUND
#define AS_BLOCK(x) ((block){(x)[0], (x)[1]})
#define ROUND(x, key) repeat(portable_round(AS_BLOCK(x), AS_BLOCK(key)))
#define LAST_ROUND(x, key) repeat(portable_last_round(AS_BLOCK(x), AS_BLOCK(key)))
#define TIMES(x, y) {(int64_t)(int32_t)(x)[0] * (int32_t)(y)[0], (int64_t)(int32_t)(x)[1] * (int32_t)(y)[1]}
#endif

/* The products of the words' low halves, read as signed: one instruction, where whole words take seven. */
INLINE vector times(vector x, vector y) { return (vector)TIMES(x, y); }

INLINE vector mixed_up(vector x) { return SHUFFLE(x, 1, 0) ^ (x & repeat((block){0, UINT64_MAX})); }

/* H(x ^ tweak) ^ pad, where H(x) = AES(s) ^ s and s = (hi, lo ^ hi): circular correlation robust
 * (Guo et al. 2020). `s` is linear in `x`, so the tweak and the pad ride on the outer round keys. */
INLINE vector hash(const cipher *c, vector x, vector tweak, vector pad) {
    vector first = c->round_keys[0] ^ mixed_up(tweak), last = c->round_keys[AES_ROUNDS] ^ mixed_up(tweak) ^ pad;
    vector s = mixed_up(x), state = s ^ first;
#pragma GCC unroll 9
    for (int i = 1; i < AES_ROUNDS; i++) state = (vector)ROUND(state, c->round_keys[i]);
    return (vector)LAST_ROUND(state, s ^ last);
}

/* `word` in each block whose node ends in 1, and zero in the others. */
INLINE vector when_marked(vector nodes, vector word) { return -(SHUFFLE(nodes, 0, 0) & 1) & word; }

/* Writes each node's two children. Either may take the place of the nodes. */
INLINE void split(const cipher *c, const block *nodes, size_t count, block correction, block *left, block *right) {
    vector word = repeat(correction);
    for (size_t i = 0; i < count; i += WIDTH) {
        vector node = load(nodes + i), child = hash(c, node, (vector){0}, when_marked(node, word));
        store(left + i, child);
        store(right + i, child ^ node);
    }
}

/* The weighted sum of one lane's payloads, over `runs` runs of `run` nodes that share `weights`.
 *
 * A payload is a hash, plus the correction if its node is marked. The correction is multiplied
 * once, at the end. Flipping bit 31 makes a hash's low half signed, and 2^31 less: so the sum comes
 * out short by 2^31 times the total of the weights. */
INLINE block weigh(const cipher *c, const block *nodes, size_t runs, size_t run, const block *weights,
                   size_t lane, block correction) {
    vector tweak = repeat(payload_tweak(lane)), flip = repeat((block){BIT_31, BIT_31});
    vector low = {0}, high = {0}, marked = {0};
    for (; runs; runs--, nodes += run)
        for (size_t i = 0; i < run; i += WIDTH) {
            vector node = load(nodes + i), weight = load(weights + i), hashed = hash(c, node, tweak, flip);
            low += times(hashed, weight);
            high += times(hashed >> 32, weight);
            marked += times(node & 1, weight);
        }
    block sum = {0, 0};
    uint64_t marks = 0;
    low += high << 32;
    for (int i = 0; i < WIDTH; i++) sum = plus(sum, (block){low[2 * i], low[2 * i + 1]}), marks += marked[2 * i];
    return plus(sum, (block){marks * correction.lo, marks * correction.hi});
}

/* Leaves all nodes at depth `top_bits` in `nodes`, in order. */
INLINE void expand_top(const cipher *c, const plan *p, const block *sprouts, const block *tape, block *nodes) {
    memcpy(nodes, sprouts, sizeof(block) << sprout_bits(p));
    for (size_t level = 0, count = SPROUT_NODES; level < top_levels(p); level++, count *= 2)
        split(c, nodes, count, tape[level], nodes, nodes + count);
}

/* Adds the borrow at each of the table's steps. `path` starts with a run of nodes on the opened
 * value's path, one for each step. After it come runs of the nodes on the path's nearer side: those
 * above it, or those below it, whose sum is taken from their ancestor's. That ancestor ends the
 * group before, so it is counted there, where it often cancels. */
INLINE void descend(const cipher *c, const plan *p, size_t lanes, uint64_t opened,
                    const block *tape, block *path, size_t run, block *sums) {
    uint64_t digits = opened >> p->stub;
    for (size_t group = 0, bit = p->grouped_bits; group < p->group_count; group++) {
        uint64_t above = is_high(digits, bit);
        size_t near = 0;
        for (size_t level = 0; level < p->group_bits[group]; level++, tape++) {
            uint64_t turn = digits >> --bit & 1;
            block *others = path + run, *sibling = others + 2 * near * run;
            split(c, others, near * run, *tape, others, others + near * run);
            split(c, path, run, *tape, turn ? sibling : path, turn ? path : sibling);
            near = 2 * near + (turn != above);
        }
        size_t with_path = above != is_high(digits, bit);
        for (size_t lane = 0; lane < lanes; lane++, tape++) {
            block sum = weigh(c, path + run * !with_path, near + with_path, run, p->step_weights, lane, *tape);
            sums[lane] = plus(sums[lane], negate_if(!above, sum));
        }
    }
    if (!p->stub || opened & 1) return;
    for (size_t lane = 0; lane < lanes; lane++)
        sums[lane] = plus(sums[lane], weigh(c, path, 1, run, p->step_weights, lanes + lane, *tape++));
}

/* `sums` is (rows, trees, lanes). `scratch` is two halves of `half` blocks. */
TARGET void ON_PATH(look_up)(const plan *p, const forest *f, uint64_t side, const block *sprouts,
                             const uint64_t *opened, block *sums, block *scratch, size_t half) {
    size_t size = (size_t)1 << p->top_bits, lanes = f->lanes, run = (p->step_count + WIDTH - 1) / WIDTH * WIDTH;
    block *nodes = scratch, *path = scratch + half, padded[WIDTH] = {{0, 0}};
    block short_by = {BIT_31 * p->top_total, BIT_31 * p->top_total};
    cipher c;
    for (size_t row = 0; row < f->rows; row++) {
        set_key(&c, f->keys + 16 * row);
        for (size_t tree = 0; tree < f->trees; tree++, sprouts += SPROUT_NODES, opened++, sums += lanes) {
            const block *tape = tree_tape(p, f, row, tree);
            for (size_t i = 0; i < tree_blocks(p, f); i += 4) __builtin_prefetch(tape + tree_blocks(p, f) + i);
            uint64_t digits = *opened >> p->stub;
            size_t top = digits >> p->grouped_bits, borrowed = top - !is_high(digits, p->grouped_bits);
            const block *weights = p->top_weights + (-borrowed & (size - 1));
            if (size < WIDTH) weights = memcpy(padded, weights, size * sizeof(block));
            expand_top(&c, p, sprouts, tape, nodes);
            tape += top_levels(p);
            for (size_t lane = 0; lane < lanes; lane++)
                sums[lane] = plus(short_by, weigh(&c, nodes, 1, size, weights, lane, *tape++));
            for (size_t i = 0; i < run; i++) path[i] = nodes[(top - p->steps[i]) & (size - 1)];
            descend(&c, p, lanes, *opened, tape, path, run, sums);
            for (size_t lane = 0; lane < lanes; lane++) sums[lane] = negate_if(side, sums[lane]);
        }
    }
}

/* `units` is (rows, trees, 2^top_bits): shares of the one-hot vector of each opened value. */
TARGET void ON_PATH(spread)(const plan *p, const forest *f, uint64_t side, const block *sprouts,
                            const uint64_t *opened, block *units, block *scratch, size_t half) {
    size_t size = (size_t)1 << p->top_bits;
    block *nodes = scratch, *spare = scratch + half;
    cipher c;
    for (size_t row = 0; row < f->rows; row++) {
        set_key(&c, f->keys + 16 * row);
        for (size_t tree = 0; tree < f->trees; tree++, sprouts += SPROUT_NODES, opened++, units += size) {
            const block *tape = tree_tape(p, f, row, tree);
            vector tweak = repeat(payload_tweak(0)), word = repeat(tape[top_levels(p)]);
            expand_top(&c, p, sprouts, tape, nodes);
            for (size_t i = 0; i < size; i += WIDTH)
                store(spare + i, hash(&c, load(nodes + i), tweak, (vector){0}) + when_marked(load(nodes + i), word));
            for (size_t i = 0; i < size; i++) units[i] = negate_if(side, spare[(*opened - i) & (size - 1)]);
        }
    }
}

INLINE void hash_all(const cipher *c, const block *nodes, size_t count, block tweak, block *hashes) {
    for (size_t i = 0; i < count; i += WIDTH) store(hashes + i, hash(c, load(nodes + i), repeat(tweak), (vector){0}));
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

/* With `masks` these are the stubs: further lanes, which are zero where the mask is even. */
INLINE void deal_payloads(const cipher *c, const forest *f, const block *wanted, const uint64_t *masks,
                          const block *nodes, block *hashes, block *tape, size_t stride) {
    for (size_t lane = 0; lane < f->lanes; lane++) {
        hash_all(c, nodes, 2 * f->trees, payload_tweak(masks ? f->lanes + lane : lane), hashes);
        for (size_t tree = 0; tree < f->trees; tree++) {
            block goal = xor_if((block){0, 0}, masks ? masks[tree] & 1 : 1, wanted[tree * f->lanes + lane]);
            block a = hashes[2 * tree], b = hashes[2 * tree + 1];
            block gap = {goal.lo - a.lo + b.lo, goal.hi - a.hi + b.hi};
            tape[tree * stride + lane] = negate_if(nodes[2 * tree + 1].lo & 1, gap);
        }
    }
}

/* Writes the tape. `marked` is (rows, trees, 2), and `wanted` (rows, trees, lanes). */
TARGET void ON_PATH(deal)(const plan *p, const forest *f, const block *marked, const uint64_t *masks,
                          const block *wanted, block *scratch, size_t half) {
    size_t trees = f->trees, stride = tree_blocks(p, f);
    block *nodes = scratch, *hashes = scratch + half;
    cipher c;
    for (size_t row = 0; row < f->rows; row++, masks += trees, wanted += trees * f->lanes) {
        block *tape = tree_tape(p, f, row, 0);
        size_t bit = p->grouped_bits + p->stub;
        set_key(&c, f->keys + 16 * row);
        for (size_t i = 0; i < 2 * trees; i++) nodes[i] = *marked++;
        for (size_t level = sprout_bits(p); level < p->top_bits; level++)
            deal_level(&c, trees, masks, bit + level, nodes, hashes, tape++, stride);
        for (size_t group = 0;; group++) {
            deal_payloads(&c, f, wanted, NULL, nodes, hashes, tape, stride);
            tape += f->lanes;
            if (group == p->group_count) break;
            for (size_t level = 0; level < p->group_bits[group]; level++)
                deal_level(&c, trees, masks, --bit, nodes, hashes, tape++, stride);
        }
        if (p->stub) deal_payloads(&c, f, wanted, masks, nodes, hashes, tape, stride);
    }
}

#include "run.h"
#include "sprouts.h"

#undef PATH
#undef WIDTH
#undef TARGET
#undef TIMES
#undef ROUND
#undef LAST_ROUND
#undef EACH_BLOCK
#undef INLINE
