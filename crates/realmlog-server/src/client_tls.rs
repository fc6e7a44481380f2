//! TLS for clients: the operator's certificate, or one from the organization's built-in authority.

use anyhow::{Context, Result};
use aws_lc_rs::signature::{ECDSA_P256_SHA256_ASN1_SIGNING, EcdsaKeyPair};
use rcgen::{BasicConstraints, CertificateParams, DnType, IsCa, KeyPair, KeyUsagePurpose};

/// The DER of an RFC 5915 `ECPrivateKey`, up to its 32-byte scalar.
const EC_PRIVATE_KEY_PREFIX: [u8; 7] = [0x30, 0x25, 0x02, 0x01, 0x01, 0x04, 0x20];

/// A certificate authority with a P-256 key, which every browser and TLS library accepts.
pub(crate) struct ClientAuthority(KeyPair);

impl ClientAuthority {
    pub fn from_seed(seed: [u8; 32]) -> Result<Self> {
        let private_key = [&EC_PRIVATE_KEY_PREFIX[..], &seed].concat();
        let key = EcdsaKeyPair::from_private_key_der(&ECDSA_P256_SHA256_ASN1_SIGNING, &private_key)
            .context("the seed is not a valid P-256 scalar")?;
        Ok(Self(KeyPair::try_from(key.to_pkcs8v1()?.as_ref())?))
    }

    pub fn to_key_pem(&self) -> String {
        self.0.serialize_pem()
    }

    pub fn create_certificate_pem(&self) -> Result<String> {
        Ok(self.build_parameters().self_signed(&self.0)?.pem())
    }

    fn build_parameters(&self) -> CertificateParams {
        let fingerprint = realmlog_crypto::sha256(self.0.public_key_raw()).to_string();
        let mut parameters = CertificateParams::default();
        let name = format!("realmlog client authority {}", &fingerprint[..16]);
        parameters.distinguished_name.push(DnType::CommonName, name);
        parameters.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
        parameters.key_usages = vec![KeyUsagePurpose::KeyCertSign];
        parameters
    }
}
