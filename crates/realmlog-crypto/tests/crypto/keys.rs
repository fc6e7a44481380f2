//! Signing, and verification through the backend that this process selects.

use realmlog_crypto::{Hash, SigningKey, VerifyingKey, sha256, verify_batch};

#[test]
fn signature_verifies_only_for_its_key_and_message() {
    let (signer, message) = (SigningKey::generate(), sha256(b"message"));
    let signature = signer.sign(&message);
    let key = VerifyingKey::parse(&signer.public_key()).unwrap();
    let other_key = VerifyingKey::parse(&SigningKey::generate().public_key()).unwrap();
    assert!(key.verify(&message, &signature));
    assert!(!key.verify(&Hash::ZERO, &signature));
    assert!(!other_key.verify(&message, &signature));
    assert!(verify_batch(&[]).is_empty());
}

#[test]
fn seed_determines_the_same_signature_as_in_zebra() {
    let (signer, message) = (SigningKey::generate(), sha256(b"message"));
    let expected = ed25519_zebra::SigningKey::from(signer.to_seed()).sign(&message.0);
    assert_eq!(signer.sign(&message).0, expected.to_bytes());
}

#[test]
fn debug_output_omits_the_secret() {
    let signer = SigningKey::from_seed([7; 32]);
    assert_eq!(
        format!("{signer:?}"),
        format!("SigningKey {{ public_key: {}, .. }}", signer.public_key())
    );
}
