/* Fields of any width, end to end. Included once for each PATH, from `path.h`; see `plain.py`. */

#define pack ON_PATH(pack)
#define unpack ON_PATH(unpack)

#ifndef FIELDS_H
#define FIELDS_H
/* The word that is being filled, and where it belongs. */
typedef struct {
    uint64_t *out, word;
    size_t filled;
} bit_writer;

ALWAYS_INLINE void write_bits(bit_writer *w, uint64_t field, size_t bits) {
    w->word |= field << w->filled;
    if ((w->filled += bits) >= 64) {
        w->filled -= 64;
        *w->out++ = w->word;
        w->word = field >> 1 >> (bits - w->filled - 1);
    }
}
#endif

ENTRY void pack(const uint32_t sizes[], uint64_t *out, const uint64_t *fields) {
    size_t count = sizes[0], bits = sizes[1], filled = sizes[2], i = 0;
    uint64_t mask = UINT64_MAX >> (64 - bits);
    bit_writer w = {out, filled ? *out & UINT64_MAX >> (64 - filled) : 0, filled};
#if WIDTH > 1 /* Narrow fields are joined first: a vector's, or else each two. */
    vector places = {0};
    for (int lane = 0; lane < LANES; lane++) places[lane] = lane;
    if (bits <= 64 / LANES)
        for (places *= bits; i + LANES <= count; i += LANES) {
            block joined = total((words_at(fields + i) & mask) << places);
            write_bits(&w, joined.lo + joined.hi, LANES * bits);
        }
#endif
    for (; bits <= 32 && i + 2 <= count; i += 2)
        write_bits(&w, (fields[i] & mask) | (fields[i + 1] & mask) << bits, 2 * bits);
    for (; i < count; i++) write_bits(&w, fields[i] & mask, bits);
    if (w.filled) *w.out = w.word;
}

ENTRY void unpack(const uint32_t sizes[], uint64_t *out, const uint64_t *packed) {
    size_t count = sizes[0], bits = sizes[1], at = sizes[2], i = 0;
    uint64_t mask = UINT64_MAX >> (64 - bits);
#if WIDTH == 4 /* A vector's fields start in eight words, and end in the eight from the second on. */
    vector places = (vector){0, 1, 2, 3, 4, 5, 6, 7} * bits;
    for (size_t words = (at + count * bits + 63) / 64; i < count; i += LANES, at += LANES * bits) {
        unsigned present = (1u << at_most(words - at / 64, LANES + 1)) - 1;
        vector firsts = places + at % 64;
        __m512i word = (__m512i)(firsts >> 6), low = (__m512i)(firsts & 63);
        __m512i x = _mm512_maskz_loadu_epi64(present, packed + at / 64);
        __m512i y = _mm512_maskz_loadu_epi64(present >> 1, packed + at / 64 + 1);
        x = _mm512_srlv_epi64(_mm512_permutexvar_epi64(word, x), low);
        y = _mm512_sllv_epi64(_mm512_permutexvar_epi64(word, y), 64 - low);
        unsigned wanted = (1u << at_most(count - i, LANES)) - 1;
        _mm512_mask_storeu_epi64(out + i, wanted, (__m512i)((vector)(x | y) & mask));
    }
#else
    size_t last_word = (at + count * bits - 1) / 64 * 64;
    /* A narrow field lies in the eight bytes from its first, and we may read those until the end. */
    for (uint64_t word; bits <= 57 && at < last_word; i++, at += bits) {
        memcpy(&word, (const uint8_t *)packed + at / 8, sizeof word);
        out[i] = word >> at % 8 & mask;
    }
    for (; i < count; i++, at += bits) {
        /* If the field lies within one word, both are that word, and the mask removes the copy. */
        uint64_t first = packed[at / 64], last = packed[(at + bits - 1) / 64];
        out[i] = (first >> at % 64 | last << 1 << (63 - at % 64)) & mask;
    }
#endif
}
