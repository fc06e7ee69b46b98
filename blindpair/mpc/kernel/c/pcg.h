/* The PCG's expansion. Included once for each PATH, from `path.h`; see `plain.py`.
 *
 * The taps are public, and are the only addresses that vary.
 */
#ifndef PCG_H
#define PCG_H

/* These follow `script.py`. */
enum { TWINS = 2, BLOCK_LEVELS = 8, BLOCK_LEAVES = 1 << BLOCK_LEVELS };
enum { BLOCK_OUTPUTS = BLOCK_LEAVES * TWINS, BLOCK_BYTES = BLOCK_OUTPUTS / 8 };
enum { TAPS = 10, SEGMENT_NODES = 13 * BLOCK_LEAVES, BASE_NODES = TAPS * SEGMENT_NODES * TWINS };
enum { TAP_HASHES = BLOCK_LEAVES / 8, TILE_BLOCKS = 64, PASS_TAPS = 2 };

typedef uint64_t twins __attribute__((vector_size(16 * TWINS), aligned(8), may_alias));

typedef struct {
    uint64_t first, blocks, start_level;
} pcg_span;

ALWAYS_INLINE pair pair_at(const void *from) {
    pair x;
    memcpy(&x, from, sizeof x);
    return x;
}

ALWAYS_INLINE block block_at(const void *from) {
    block x;
    memcpy(&x, from, sizeof x);
    return x;
}
#endif

#define draw_taps ON_PATH(draw_taps)
#define grow_leaves ON_PATH(grow_leaves)
#define add_taps ON_PATH(add_taps)
#define add_bits ON_PATH(add_bits)

/* Where a block's leaves tap one segment, times `scale`. */
INLINE void draw_taps(const cipher *c, uint64_t number, size_t segment, uint16_t scale,
                      uint16_t taps[BLOCK_LEAVES]) {
    vector counter = repeat((block){number, 1 + segment * TAP_HASHES});
    for (int i = 0; i < WIDTH; i++) counter[2 * i + 1] += i;
    for (size_t i = 0; i < TAP_HASHES; i += ABREAST * WIDTH) {
        vector x[ABREAST];
        EACH_VECTOR(j, ABREAST) x[j] = counter + repeat((block){0, i + j * WIDTH});
        hash(c, x, ABREAST);
        EACH_VECTOR(j, ABREAST) store((block *)taps + i + j * WIDTH, x[j]);
    }
    for (size_t i = 0; i < BLOCK_LEAVES; i++)
        taps[i] = (uint16_t)((uint32_t)taps[i] * SEGMENT_NODES >> 16) * scale;
}

/* A block's leaves, with the flips applied. */
INLINE void grow_leaves(const cipher *c, size_t start_level, const block *starts,
                        const block *levels, const uint8_t *flips, vector share, block *out) {
    size_t count = (size_t)TWINS << start_level;
    store(out, (vector){0});
    memcpy(out, starts, count * sizeof *out);
    for (; count < BLOCK_OUTPUTS; count *= 2, levels += TWINS) {
        /* The twins' corrections in turn, for a vector that starts at an even node or an odd. */
        block alternate[WIDTH + 1];
        for (int i = 0; i <= WIDTH; i++) alternate[i] = block_at(levels + i % TWINS);
        vector corrections[TWINS] = {load(alternate), load(alternate + (WIDTH == 1))};
        EACH_FLIGHT(i, n, count) {
            vector x[ABREAST];
            EACH_VECTOR(j, n) x[j] = load(out + i + j * WIDTH);
            hash(c, x, n);
            /* On the first levels a vector is wider than the level, so the right is stored last. */
            EACH_VECTOR(j, n) {
                block *at = out + i + j * WIDTH;
                vector parent = load(at), left = mix(x[j]) ^ if_odd(parent, corrections[j % TWINS]);
                store(at, left);
                store(at + count, left ^ parent);
            }
        }
    }
    vector places = {0};
    for (int i = 0; i < 2 * WIDTH; i++) places[i] = i / 2;
    for (size_t i = 0; i < BLOCK_OUTPUTS; i += 64) {
        uint64_t word;
        memcpy(&word, flips + i / 8, sizeof word);
        vector bits = repeat((block){word, word}) >> places;
        for (size_t j = i; j < i + 64; j += WIDTH, bits >>= WIDTH)
            store(out + j, load(out + j) ^ (share & -(bits & 1)));
    }
}

/* Adds `PASS_TAPS` segments, from number `segment` on. Loads are what this waits for. */
INLINE void add_taps(const cipher *c, uint64_t number, size_t segment, const block *base,
                     block *out) {
    _Alignas(64) uint16_t taps[PASS_TAPS][BLOCK_LEAVES]; /* in words: addresses scale by 8 at most */
    for (size_t n = 0; n < PASS_TAPS; n++) draw_taps(c, number, segment + n, 2 * TWINS, taps[n]);
    const uint64_t *words = (const uint64_t *)(base + segment * SEGMENT_NODES * TWINS);
    _Pragma("GCC unroll 4") for (size_t i = 0; i < BLOCK_LEAVES; i++) {
        twins sums = ((twins *)out)[i];
        UNROLLED for (size_t n = 0; n < PASS_TAPS; n++)
            sums ^= *(const twins *)(words + n * 2 * SEGMENT_NODES * TWINS + taps[n][i]);
        ((twins *)out)[i] = sums;
    }
}

/* The base is larger than most processors' second cache. So a tile of blocks takes it a few
 * segments at a time, and meanwhile fetches the next. */
TARGET void ON_PATH(pcg_expand)(const uint8_t *key, const pcg_span *span, const block *offset_share,
                                const block *base, const block *starts, const block *levels,
                                const uint8_t *flips, block *out) {
    cipher c;
    set_key(&c, key);
    size_t level = span->start_level, tiles = (span->blocks + TILE_BLOCKS - 1) / TILE_BLOCKS;
    for (size_t tile = 0; tile < tiles; tile++) {
        size_t from = span->blocks * tile / tiles, to = span->blocks * (tile + 1) / tiles;
        size_t fetched = PASS_TAPS * SEGMENT_NODES * TWINS / (to - from);
        for (size_t segment = 0; segment < TAPS; segment += PASS_TAPS) {
            const block *next = base + (segment + PASS_TAPS) % TAPS * SEGMENT_NODES * TWINS;
            for (size_t b = from; b < to; b++, next += fetched) {
                for (size_t i = 0; i < fetched; i += 4) __builtin_prefetch(next + i, 0, 2);
                if (segment == 0)
                    grow_leaves(&c, level, starts + (b * TWINS << level),
                                levels + b * TWINS * (BLOCK_LEVELS - level), flips + b * BLOCK_BYTES,
                                repeat(block_at(offset_share)), out + b * BLOCK_OUTPUTS);
                add_taps(&c, span->first + b, segment, base, out + b * BLOCK_OUTPUTS);
            }
        }
    }
}

/* Each tree takes two places of a flight: host A's node on the path, and host B's. */
TARGET void ON_PATH(pcg_deal_levels)(const uint8_t *key, const pcg_span *span, const block *offset,
                                     const block *starts, const uint8_t *noise, block *levels) {
    enum { AT_ONCE = ABREAST * WIDTH / 2 };
    cipher c;
    set_key(&c, key);
    size_t count = (size_t)1 << span->start_level, depth = BLOCK_LEVELS - span->start_level;
    vector apart = repeat(block_at(offset));
    for (size_t from = 0; from < span->blocks * TWINS; from += AT_ONCE) {
        size_t trees = at_most(span->blocks * TWINS - from, AT_ONCE);
        block of_a[AT_ONCE] = {0}, leaves[AT_ONCE] = {0}, corrections[AT_ONCE];
        for (size_t b = 0; b < trees; b++) {
            uint64_t leaf = noise[from + b], marked = (uint64_t)1 << (leaf & (count - 1));
            const block *own = starts + (from + b) / TWINS * count * TWINS + b % TWINS;
            pair kept = {0};
            for (size_t i = 0; i < count; i++, marked >>= 1)
                kept ^= pair_at(own + i * TWINS) & -(marked & 1);
            of_a[b] = (block){kept[0], kept[1]};
            leaves[b].lo = leaf;
        }
        for (size_t level = 0; level < depth; level++) {
            vector x[ABREAST];
            EACH_VECTOR(j, ABREAST)
                x[j] = load(of_a + j / 2 * WIDTH) ^ (j % 2 ? apart : (vector){0});
            hash(&c, x, ABREAST);
            EACH_VECTOR(j, ABREAST / 2) {
                vector node = load(of_a + j * WIDTH);
                vector turn = load(leaves + j * WIDTH) >> (span->start_level + level);
                vector correction = mix(x[2 * j] ^ x[2 * j + 1]) ^ if_odd(~turn, apart);
                store(corrections + j * WIDTH, correction);
                store(of_a + j * WIDTH,
                      mix(x[2 * j]) ^ if_odd(node, correction) ^ if_odd(turn, node));
            }
            for (size_t b = 0; b < trees; b++)
                memcpy(levels + ((from + b) / TWINS * depth + level) * TWINS + b % TWINS,
                       corrections + b, sizeof(block));
        }
    }
}

#if WIDTH == 4
/* A segment's bits fit in 13 registers, and one instruction looks up 32 words in two of them. That
 * is several times as fast as reading them one by one. */
INLINE void add_bits(const uint8_t *secret, const uint16_t *taps, uint64_t *bits) {
    __m512i sums[BLOCK_LEAVES / 32] = {0};
    for (size_t segment = 0; segment < TAPS; segment++, secret += SEGMENT_NODES * TWINS / 8) {
        __m512i parts[13];
        UNROLLED for (int i = 0; i < 13; i++) parts[i] = _mm512_loadu_si512(secret + 64 * i);
        UNROLLED for (size_t i = 0; i < BLOCK_LEAVES / 32; i++) {
            __m512i tap = _mm512_loadu_si512(taps + segment * BLOCK_LEAVES + 32 * i);
            __m512i word = _mm512_srli_epi16(tap, 4);
            __m512i found = _mm512_permutexvar_epi16(word, parts[12]);
            UNROLLED for (int part = 10; part >= 0; part -= 2)
                found = _mm512_mask_mov_epi16(
                    found, _mm512_cmplt_epu16_mask(word, _mm512_set1_epi16(32 * (part + 2))),
                    _mm512_permutex2var_epi16(parts[part], word, parts[part + 1]));
            sums[i] ^= _mm512_srlv_epi16(found, tap & _mm512_set1_epi16(15));
        }
    }
    /* Each twin's bit goes to a byte of its own. */
    UNROLLED for (size_t i = 0; i < BLOCK_LEAVES / 32; i++) {
        __m512i two = sums[i] & _mm512_set1_epi16(3);
        bits[i] ^= _mm512_test_epi8_mask(two | _mm512_slli_epi16(two, 7), _mm512_set1_epi8(1));
    }
}
#else
/* Here `secret` has a byte for each two twins' bits. */
INLINE void add_bits(const uint8_t *secret, const uint16_t *taps, uint64_t *bits) {
    for (size_t word = 0; word < BLOCK_LEAVES / 32; word++) {
        uint64_t sums = 0;
        for (int i = 30; i >= 0; i -= 2) {
            uint8_t even = 0, odd = 0;
            UNROLLED for (size_t segment = 0; segment < TAPS; segment++) {
                uint32_t two;
                memcpy(&two, taps + segment * BLOCK_LEAVES + 32 * word + i, sizeof two);
                even ^= secret[segment * SEGMENT_NODES + (uint16_t)two];
                odd ^= secret[segment * SEGMENT_NODES + (two >> 16)];
            }
            sums = sums << 4 | odd << 2 | even;
        }
        bits[word] ^= sums;
    }
}
#endif

TARGET void ON_PATH(pcg_samples)(const uint8_t *key, const pcg_span *span, const uint8_t *base_bits,
                                 const uint8_t *noise, uint8_t *out) {
    cipher c;
    set_key(&c, key);
#if WIDTH == 4
    const uint8_t *secret = base_bits;
#else
    uint8_t secret[BASE_NODES / TWINS];
    for (size_t i = 0; i < BASE_NODES / 8; i++)
        UNROLLED for (size_t n = 0; n < 4; n++) secret[4 * i + n] = base_bits[i] >> 2 * n & 3;
#endif
    for (size_t b = 0; b < span->blocks; b++) {
        _Alignas(64) uint16_t taps[TAPS * BLOCK_LEAVES];
        for (size_t segment = 0; segment < TAPS; segment++)
            draw_taps(&c, span->first + b, segment, WIDTH == 4 ? TWINS : 1,
                      taps + segment * BLOCK_LEAVES);
        uint64_t bits[BLOCK_OUTPUTS / 64] = {0};
        for (size_t twin = 0; twin < TWINS; twin++) {
            uint64_t marked = noise[b * TWINS + twin] * TWINS + twin, one = 1;
            uint64_t marked_word = opaque(one << marked / 64), bit = opaque(one << marked % 64);
            for (size_t i = 0; i < BLOCK_OUTPUTS / 64; i++)
                bits[i] |= bit & -opaque(marked_word >> i & 1);
        }
        add_bits(secret, taps, bits);
        memcpy(out + b * BLOCK_BYTES, bits, BLOCK_BYTES);
    }
}
