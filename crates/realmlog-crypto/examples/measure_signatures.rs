//! Prints the cost of signing, key parsing and batch verification on one core.
//!
//! Run with `cargo run --release -p realmlog-crypto --example measure_signatures`.

use std::hint::black_box;
use std::time::Duration;

use realmlog_crypto::{
    BatchItem, SigningKey, VerifyingKey, get_verifier_backend_name, sha256, verify_batch,
};
use rustix::time::{ClockId, clock_gettime};

const SIGNATURE_COUNT: usize = 4096;
const BATCH_SIZES: [usize; 12] = [1, 2, 4, 8, 16, 32, 64, 128, 256, 512, 1024, 4096];
const PASS_COUNT: usize = 7;

fn main() {
    let signers: Vec<_> = (0..SIGNATURE_COUNT)
        .map(|index| SigningKey::from_seed(sha256(&index.to_le_bytes()).0))
        .collect();
    let message = sha256(b"message");
    let sign_cost = measure_microseconds(|| {
        for signer in &signers {
            black_box(signer.sign(&message));
        }
    });
    let parse_cost = measure_microseconds(|| {
        assert!(signers.iter().all(|signer| VerifyingKey::parse(&signer.public_key()).is_ok()));
    });
    println!("backend {}, median microseconds per signature", get_verifier_backend_name());
    println!("sign {sign_cost:.2}, parse key {parse_cost:.2}");
    println!("{:24}{}", "batch size", BATCH_SIZES.map(|size| format!("{size:7}")).concat());
    print_row("distinct keys", &signers, |_| true);
    print_row("300 keys", &signers[..300], |_| true);
    print_row("distinct, 0.2% invalid", &signers, |index| index % 500 != 250);
    print_row("distinct, all invalid", &signers, |_| false);
}

fn print_row(label: &str, signers: &[SigningKey], is_valid: fn(usize) -> bool) {
    let expected: Vec<_> = (0..SIGNATURE_COUNT).map(is_valid).collect();
    let signed: Vec<_> = (0..SIGNATURE_COUNT)
        .zip(signers.iter().cycle())
        .map(|(index, signer)| {
            let message = sha256(&index.to_be_bytes());
            let signature = signer.sign(&if expected[index] { message } else { sha256(b"other") });
            (
                VerifyingKey::parse(&signer.public_key()).expect("the key is valid"),
                message,
                signature,
            )
        })
        .collect();
    let items: Vec<_> = signed
        .iter()
        .map(|(key, message, signature)| BatchItem { key, message: *message, signature })
        .collect();
    let costs = BATCH_SIZES.map(|size| {
        measure_microseconds(|| {
            for (batch, expected) in items.chunks(size).zip(expected.chunks(size)) {
                assert_eq!(verify_batch(batch), expected);
            }
        })
    });
    println!("{label:24}{}", costs.map(|cost| format!("{cost:7.2}")).concat());
}

fn read_cpu_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().expect("CPU time is not negative")
}

/// Returns the median CPU time of `run_pass`, divided by `SIGNATURE_COUNT`.
fn measure_microseconds(run_pass: impl Fn()) -> f64 {
    let mut durations = [(); PASS_COUNT].map(|()| {
        let start = read_cpu_time();
        run_pass();
        read_cpu_time() - start
    });
    durations.sort();
    durations[PASS_COUNT / 2].as_secs_f64() * 1e6 / SIGNATURE_COUNT as f64
}
