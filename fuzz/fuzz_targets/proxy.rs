//! Proxy settings, and a proxy's response to `CONNECT`.

#![no_main]

use libfuzzer_sys::fuzz_target;

fuzz_target!(|input: (&str, &str, &str, &[u8])| {
    realmlog_net::decode_proxy_input(input.0, input.1, input.2, input.3);
});
