/* A bare exchange in one call: read, run, write. cc -O2 -fPIC -shared socket.c -lssl -o socket.so */
#include <arpa/inet.h>
#include <openssl/err.h>
#include <openssl/ssl.h>
#include <string.h>
int exchange(SSL *ssl, void (*run)(void *, size_t, void *, size_t), void *batch, size_t stage,
             char *frame, int theirs, int mine) {
    static char in[16384], out[16384] = "....\0 words:";
    uint32_t size = htonl(8 + theirs);
    if (SSL_peek(ssl, in, 12) != 12) return ERR_clear_error(), 0;
    if (SSL_pending(ssl) != 12 + theirs || memcmp(in, &size, 4) || memcmp(in + 4, out + 4, 8)) return 0;
    SSL_read(ssl, in, sizeof in);
    run(batch, stage, in, 12);
    size = htonl(8 + mine), memcpy(out, &size, 4), memcpy(out + 12, frame, mine);
    return SSL_write(ssl, out, 12 + mine);
}
