//! Opens TCP connections to host names, directly or through an HTTP proxy, although a name server is
//! slow or an address is silent.

mod proxy;
mod racing;
mod resolver;
mod route;

#[doc(hidden)]
pub use self::proxy::decode_proxy_input;
pub use self::proxy::find_proxy_url;
pub use self::route::Route;
