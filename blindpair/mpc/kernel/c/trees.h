/* Operations on nodes: masked scans, the hash, and DPFs. Included once for each PATH, from
 * `path.h`; see `plain.py`. Places and shifts are secret, so they are only ever masks. */

#define select_nodes ON_PATH(select_nodes)
#define hash_nodes ON_PATH(hash_nodes)
#define expand_tree ON_PATH(expand_tree)
#define rotate_leaves ON_PATH(rotate_leaves)
#define add_payloads ON_PATH(add_payloads)
#define run_trees ON_PATH(run_trees)
#define total ON_PATH(total)
#define products ON_PATH(products)
#define add_product ON_PATH(add_product)
#define carried ON_PATH(carried)

#ifndef TREES_H
#define TREES_H
/* Room before the leaves for a copy of the last few, so that a vector can be read across the end. */
enum { WRAP = 4 };
/* The PCG wrote its outputs a while ago, so they are fetched this many nodes before their use. */
enum { AHEAD = 128 };
#define SWAPPED(n, lo, hi) 4 * n + 1, 4 * n, 4 * n + 3, 4 * n + 2
#endif

ENTRY void select_nodes(const uint32_t sizes[], uint64_t *out, const block *tables,
                        const uint64_t *places) {
    size_t count = sizes[0], entries = sizes[1];
    halves first = {0};
    for (int lane = 0; lane < 4 * WIDTH; lane++) first[lane] = lane / 4;
    for (size_t i = 0; i < count; i++, tables += entries) {
        uint32_t place = places[i] & (entries - 1);
        vector found = {0};
        size_t entry = 0;
        for (; entry + WIDTH <= entries; entry += WIDTH) {
            __builtin_prefetch(tables + entry + AHEAD);
            found ^= load(tables + entry) & (vector)(first + (uint32_t)entry == place);
        }
        pair node = {0};
        UNROLLED for (int n = 0; n < WIDTH; n++) node ^= pair_at((block *)&found + n);
        for (; entry < entries; entry++) node ^= pair_at(tables + entry) & -opaque(entry == place);
        out[i] = node[0], out[count + i] = node[1];
    }
}

ENTRY void hash_nodes(const cipher *c, size_t count, uint64_t *out, const uint64_t *words) {
    enum { AT_ONCE = 2 * ABREAST * WIDTH };
    _Alignas(64) block nodes[AT_ONCE + WIDTH];
    for (size_t start = 0; start < count; start += AT_ONCE) {
        size_t some = at_most(count - start, AT_ONCE);
        store(nodes + some / WIDTH * WIDTH, (vector){0});
        for (size_t i = 0; i < some; i++)
            nodes[i] = (block){words[start + i], words[count + start + i]};
        EACH_FLIGHT(i, n, some) {
            vector x[ABREAST];
            EACH_VECTOR(j, n) x[j] = load(nodes + i + j * WIDTH);
            hash(c, x, n);
            EACH_VECTOR(j, n) store(nodes + i + j * WIDTH, x[j]);
        }
        for (size_t i = 0; i < some; i++)
            out[start + i] = nodes[i].lo, out[count + start + i] = nodes[i].hi;
    }
}

/* A tree has at least ROOTS nodes at every level, and so always fills whole flights. */
_Static_assert(ROOTS % (ABREAST * WIDTH) == 0, "a flight is wider than a tree's roots");
#define EACH_WHOLE_FLIGHT(i, count) for (size_t i = 0; i < (count); i += ABREAST * WIDTH)

/* Returns the leaves, which are the roots themselves if no level follows those. */
INLINE const block *expand_tree(const cipher *c, const block *parents, const block *levels,
                                size_t leaves, block *nodes) {
    for (size_t count = ROOTS; count < leaves; count *= 2, parents = nodes) {
        vector correction = repeat(*levels++);
        EACH_WHOLE_FLIGHT(i, count) {
            vector x[ABREAST];
            EACH_VECTOR(j, ABREAST) x[j] = load(parents + i + j * WIDTH);
            hash(c, x, ABREAST);
            EACH_VECTOR(j, ABREAST) {
                vector parent = load(parents + i + j * WIDTH);
                vector left = mix(x[j]) ^ if_odd(parent, correction);
                store(nodes + i + j * WIDTH, left);
                store(nodes + count + i + j * WIDTH, left ^ parent);
            }
        }
    }
    return parents;
}

/* A barrel shifter: each bit of `shift` has a pass that moves all of the leaves or none. The passes
 * alternate between the buffers, starting with the one that `leaves` cannot be in. */
INLINE const block *rotate_leaves(const block *leaves, size_t bits, uint64_t shift,
                                  block *const buffers[2]) {
    size_t count = (size_t)1 << bits;
    for (size_t pass = 0; pass < bits; pass++) {
        size_t bit = bits - 1 - pass, step = (size_t)1 << bit;
        vector moves = (vector){0} - opaque(shift >> bit & 1);
        block *to = buffers[~pass & 1];
        for (size_t i = 0; i < count; i += WIDTH) {
            const block *from = step < WIDTH ? leaves + i - step : leaves + (i - step) % count;
            vector stays = load(leaves + i);
            store(to + i, stays ^ ((stays ^ load(from)) & moves));
        }
        store(to - WIDTH, load(to + count - WIDTH));
        leaves = to;
    }
    return leaves;
}

INLINE block total(vector x) {
    pair sum = {0};
    UNROLLED for (int n = 0; n < WIDTH; n++) sum += pair_at((block *)&x + n);
    return (block){sum[0], sum[1]};
}

/* A sum of products of whole words, for which few processors have an instruction. The products of a
 * low half and a high one count only modulo 2^32, so they are summed apart, and carried in last. */
typedef struct {
    vector low;
    halves crossed;
} products;

INLINE void add_product(products *sum, vector x, vector y) {
#ifdef TIMES_LOW_HALVES
    halves swapped = __builtin_shufflevector((halves)x, (halves)x, EACH_BLOCK(SWAPPED, 0, 0));
    sum->low += (vector)TIMES_LOW_HALVES(x, y);
    sum->crossed += swapped * (halves)y;
#else
    sum->low += x * y;
#endif
}

INLINE vector carried(products sum) {
    return sum.low + (((vector)sum.crossed + ((vector)sum.crossed >> 32)) << 32);
}

/* One block of payload for every leaf. With `tables`, only its sum under each of the two. */
INLINE void add_payloads(const cipher *c, const block *leaves, size_t count, size_t number,
                         block correction, uint64_t side, const block *tables, block *out,
                         size_t out_stride) {
    vector tweak = repeat((block){0, 1 + number}), negated = (vector){0} - side;
    products sums[2] = {0};
    EACH_WHOLE_FLIGHT(i, count) {
        vector x[ABREAST];
        EACH_VECTOR(j, ABREAST) x[j] = load(leaves + i + j * WIDTH) ^ tweak;
        hash(c, x, ABREAST);
        EACH_VECTOR(j, ABREAST) {
            size_t at = i + j * WIDTH;
            vector share = x[j] + if_odd(load(leaves + at), repeat(correction));
            if (!tables) store(out + at, (share ^ negated) + side);
            else
                for (int g = 0; g < 2; g++) add_product(sums + g, share, load(tables + g * count + at));
        }
    }
    for (int g = 0; tables && g < 2; g++)
        out[g * out_stride] = total((carried(sums[g]) ^ negated) + side);
}

/* SPREAD, or with `tables` LOOK_UP. */
ENTRY void run_trees(const cipher *c, const uint32_t sizes[], block *out, const block *roots,
                     const block *corrections, const uint64_t *shifts, const block *tables) {
    size_t trees = sizes[0], payloads = sizes[1], bits = sizes[2], side = sizes[3];
    size_t count = (size_t)1 << bits;
    /* Side by side, so that they never compete for a place in the first cache. */
    _Alignas(64) block room[2 * (WRAP + MOST_LEAVES)];
    block *const buffers[2] = {room + WRAP, room + 2 * WRAP + count};
    for (size_t tree = 0; tree < trees; tree++, roots += ROOTS) {
        for (size_t i = 0; i < ROOTS; i += 4) __builtin_prefetch(roots + AHEAD + i);
        const block *leaves = expand_tree(c, roots, corrections, count, buffers[0]);
        leaves = rotate_leaves(leaves, bits, shifts[tree], buffers);
        corrections += bits - ROOT_BITS;
        for (size_t n = 0; n < payloads; n++, corrections++) {
            if (tables)
                add_payloads(c, leaves, count, n, *corrections, side, tables, out + n, payloads);
            else add_payloads(c, leaves, count, n, *corrections, side, NULL, out + n * count, 0);
        }
        out += payloads * (tables ? 2 : count);
    }
}
