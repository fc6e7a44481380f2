//! Opens TCP connections to host names, although a name server is slow or an address is silent.

mod racing;
mod resolver;

pub use self::racing::connect_to_any;
pub use self::resolver::HostResolver;
