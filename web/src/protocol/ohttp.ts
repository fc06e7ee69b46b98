/** The client's half of Oblivious HTTP (RFC 9458). It hides content, but not length. */

import { KeyConfig, OHTTPClient } from "ohttp-ts";
import type { Bytes } from "../base/bytes.ts";
import { PeerFault } from "../base/errors.ts";
import { RESPONSE_CRYPTO, SUITE } from "./suite.ts";

export const RELAY_PREFIX = "/gateways/";
export const REQUEST_OVERHEAD_BYTES = 55;

export interface Exchange {
  readonly request: Bytes;
  openResponse(data: Bytes): Promise<Bytes>;
}

/** `config` must come from the roster: a key shown to only one client would mark that client. */
export async function sealRequest(config: Bytes, plaintext: Bytes): Promise<Exchange> {
  const options = { responseCrypto: RESPONSE_CRYPTO };
  const seal = async () =>
    new OHTTPClient(SUITE, KeyConfig.parse(config), options).encapsulate(plaintext);
  const { encapsulatedRequest, context } = await seal().catch(() => {
    throw new PeerFault("the gateway's key is unusable");
  });
  return {
    request: encapsulatedRequest,
    openResponse: (data) =>
      context.decryptResponse(data).catch(() => {
        throw new PeerFault("the response was not sealed for this request");
      }),
  };
}
