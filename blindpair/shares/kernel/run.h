/* Runs a stage of a script. Included once for each PATH, from `path.h`; see `plain.py`. */

#define sum_products ON_PATH(sum_products)
#define run_line ON_PATH(run_line)
#define run_each ON_PATH(run_each)

/* For `count` outputs. The first loop is for a matrix: it keeps a run of sums in registers. */
INLINE void sum_products(const instruction *in, uint64_t *out, const uint64_t *x, const uint64_t *y) {
    enum { RUN = 16 };
    const int32_t *of_x = in->operands[1].strides, *of_y = in->operands[2].strides;
    ptrdiff_t count = in->sizes[2], terms = in->sizes[3], step = in->operands[0].strides[2], i = 0;
    for (; of_x[2] == 0 && of_y[2] == 1 && step == 1 && i + RUN <= count; i += RUN) {
        vector sums[RUN / 2 / WIDTH] = {0};
        for (ptrdiff_t k = 0; k < terms; k++)
            for (int j = 0; j < RUN / 2 / WIDTH; j++)
                sums[j] += x[k * of_x[3]] * load((const block *)(y + k * of_y[3] + i) + j * WIDTH);
        memcpy(out + i, sums, sizeof sums);
    }
    for (; i < count; i++) {
        const uint64_t *a = x + i * of_x[2], *b = y + i * of_y[2];
        uint64_t sum = 0;
        for (ptrdiff_t k = 0; k < terms; k++) sum += a[k * of_x[3]] * b[k * of_y[3]];
        out[i * step] = sum;
    }
}

/* The innermost axis. */
INLINE void run_line(const instruction *in, uint64_t *out, const uint64_t *x, const uint64_t *y) {
    ptrdiff_t count = in->sizes[3], o = in->operands[0].strides[3];
    ptrdiff_t a = in->operands[1].strides[3], b = in->operands[2].strides[3];
    uint64_t sum = 0;
#define EACH(value) \
    for (ptrdiff_t i = 0; i < count; i++) out[i * o] = value; \
    break
    switch (in->operation) {
    case COPY: EACH(x[i * a]);
    case ADD: EACH(x[i * a] + y[i * b]);
    case SUBTRACT: EACH(x[i * a] - y[i * b]);
    case MULTIPLY: EACH(x[i * a] * y[i * b]);
    case SHIFT_RIGHT: EACH(x[i * a] >> y[i * b] % 64);
    case AT_LEAST: EACH(x[i * a] >= y[i * b]);
    case RUNNING_SUM: EACH(sum += x[i * a]);
    }
}

INLINE void run_each(const instruction *in, uint64_t *const at[]) {
    const operand *of = in->operands;
#define AT(n) (at[n] + i * of[n].strides[0] + j * of[n].strides[1] + k * of[n].strides[2])
    for (ptrdiff_t i = 0; i < in->sizes[0]; i++)
        for (ptrdiff_t j = 0, k = 0; j < in->sizes[1]; j++, k = 0)
            if (in->operation == SUM_OF_PRODUCTS) sum_products(in, AT(0), AT(1), AT(2));
            else for (; k < in->sizes[2]; k++) run_line(in, AT(0), AT(1), AT(2));
}

/* `starts` is (REGIONS, rows). `nodes` is two halves of `half` blocks, for the trees. */
TARGET void ON_PATH(run)(const instruction *stage, size_t length, const uintptr_t *starts,
                         size_t rows, block *nodes, size_t half) {
    for (size_t row = 0; row < rows; row++)
        for (const instruction *in = stage; in < stage + length; in++) {
            uint64_t *at[OPERANDS];
            for (int n = 0; n < (in->plan ? OPERANDS : 3); n++) {
                const operand *of = &in->operands[n];
                uintptr_t start = of->region < REGIONS ? starts[of->region * rows + row] : 0;
                at[n] = (uint64_t *)(start + 8 * of->offset);
            }
            forest f = {1, in->sizes[0], in->sizes[1], (uint8_t *)at[1], (uint8_t *)at[3], 0};
            switch (in->operation) {
            case GATHER:
            case SCATTER: move_entries(in, at); break;
            case LOOK_UP:
                ON_PATH(look_up)(in->plan, &f, in->sizes[2], (block *)at[2], at[4], (block *)at[0], nodes, half);
                break;
            case SPREAD:
                ON_PATH(spread)(in->plan, &f, in->sizes[2], (block *)at[2], at[4], (block *)at[0], nodes, half);
                break;
            case DEAL:
                f.tape = (uint8_t *)at[0];
                ON_PATH(deal)(in->plan, &f, (block *)at[2], at[3], (block *)at[4], nodes, half);
                break;
            default: run_each(in, at);
            }
        }
}
