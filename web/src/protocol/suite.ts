/**
 * The one HPKE suite: X25519, HKDF-SHA256 and AES-128-GCM.
 *
 * Not WebCrypto's, which a page opened from a bookmark does not have.
 */

import { AEAD_AES_128_GCM, KDF_HKDF_SHA256, KEM_DHKEM_X25519_HKDF_SHA256 } from "@panva/hpke-noble";
import { CipherSuite } from "hpke";

/** For Oblivious HTTP's replies, which are sealed outside HPKE. */
export const RESPONSE_CRYPTO = { kdf: KDF_HKDF_SHA256, aead: AEAD_AES_128_GCM };

export const SUITE = new CipherSuite(
  KEM_DHKEM_X25519_HKDF_SHA256,
  KDF_HKDF_SHA256,
  AEAD_AES_128_GCM,
);
